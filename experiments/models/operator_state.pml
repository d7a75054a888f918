/* One stateful operator on three workers. See journal/standby-epoch-state.md, and check_operator_state.sh.
 *
 * Scheduling is asynchronous: a crashed or paused worker takes no step, a partition delivers no message, and the
 * placers may commit an epoch at any time, which includes false detection. Workers may skip epochs, as EpochFeed
 * permits. Messages may be lost, delayed and duplicated. deadline_ms equals window_ms.
 *
 * EARLY_COMMIT a rejected design: commit when complete or else at the deadline, then copy to the standby.
 * READY_ONLY  promote only a standby that holds the state. CHECK_SURVIVAL needs it.
 * default     the protocol of worker/operator_host/replica.py. NO_FENCING, NO_RESTORE, NO_DISCARD and NO_DRAIN_RULE each remove one rule.
 * SYNCHRONOUS publish only after the standby's acknowledgement.
 * STANDBY_EPOCH the standby evaluates inputs of its own, on a provisional tail of its log. An "epoch" is then a commit.
 *             NO_LIMITS, NO_REBASE, NO_SYNCHRONIZED_LIMIT and FINAL_STANDBY each remove one of its rules.
 * ANY_CLOCK   each worker's release timer fires at an arbitrary time.
 */
#ifndef WINDOW_COUNT
#define WINDOW_COUNT 3
#endif
#ifndef EPOCH_COUNT
#define EPOCH_COUNT 3
#endif

/* A log has 4 bits per window: MISSING, or 2 * epoch + is_complete. */
#define MISSING 1
#define GET_ENTRY(log, window) (((log) >> (4 * (window))) & 15)
#define GET_PREFIX(log, count) ((log) & ((1 << (4 * (count))) - 1))
#define IS_COMPLETE(entry) ((entry) > MISSING && ((entry) & 1))
#define IS_PRIMARY(i) (primary[known_epoch[i]] == i)
#define IS_STANDBY(i) (standby[known_epoch[i]] == i)
#define GET_TERM(i) term[known_epoch[i]]
#ifdef ANY_CLOCK
#define IS_DUE(window) true
#define GET_OPEN_WINDOW(i) log_length[i]
#else
#define IS_DUE(window) ((window) < due_count)
#define GET_OPEN_WINDOW(i) due_count
#endif
#ifdef EARLY_COMMIT
#define COMPARED_BITS 4369 /* 0x1111: only a difference in coverage counts as a counterexample */
#else
#define COMPARED_BITS 65535
#endif

/* Epoch records. term: the epoch in which the pair last changed. *_since: start of the uninterrupted assignment. */
byte last_epoch = 1, due_count;
byte primary[EPOCH_COUNT + 1], standby[EPOCH_COUNT + 1], term[EPOCH_COUNT + 1];
byte primary_since[EPOCH_COUNT + 1], standby_since[EPOCH_COUNT + 1];

/* Workers. origin: the epoch in which the state started empty, or 0 without state. */
byte known_epoch[3] = 1, origin[3], assigned_since[3], log_length[3], acknowledged_length[3], best_input[3];
short log[3];

/* A standby's log with its provisional tail. unconfirmed: a bit for each window whose result it has to keep provisional. */
byte tail_length[3], unconfirmed[3], ack_unconfirmed[3], acknowledged_unconfirmed[3];
short tail_log[3];
bit is_synchronized[3];
#define IS_CONFIRMED(i, window) (!((acknowledged_unconfirmed[i] >> (window)) & 1))

/* One replication message and one acknowledgement in transit per sender. */
byte message_term[3], message_length[3], message_origin[3], message_input[3], ack_term[3], ack_length[3];
short message_log[3];

/* One arbitrary result, compared with every later one. This covers every choice that any subscriber can make. */
byte sample_epoch, sample_window, sample_origin;
bit sample_is_final;
short sample_log;
byte window, entry, is_final, since, other; /* temporaries, reset after each step */

inline commit_epoch(new_primary, new_standby) {
    last_epoch++;
    primary[last_epoch] = new_primary; standby[last_epoch] = new_standby;
    other = last_epoch - 1;
    term[last_epoch] = (new_primary == primary[other] && new_standby == standby[other] -> term[other] : last_epoch);
    primary_since[last_epoch] = (new_primary == primary[other] -> primary_since[other] : standby_since[other]);
    standby_since[last_epoch] = (new_standby == standby[other] -> standby_since[other] :
        (new_standby == primary[other] -> primary_since[other] : last_epoch));
    printf("STEP epoch %d: primary %d, standby %d\n", last_epoch, new_primary, new_standby);
    window = 0; entry = 0; other = 0
}

inline activate_epoch(i, epoch) {
    if :: GET_TERM(i) != term[epoch] -> 
        acknowledged_length[i] = 0; acknowledged_unconfirmed[i] = 0; unconfirmed[i] = 0; is_synchronized[i] = 0;
        if :: tail_length[i] -> log[i] = tail_log[i]; log_length[i] = tail_length[i]; best_input[i] = 0 :: else fi;
        tail_log[i] = 0; tail_length[i] = 0
    :: else fi;
    known_epoch[i] = epoch;
    since = (IS_PRIMARY(i) -> primary_since[epoch] : (IS_STANDBY(i) -> standby_since[epoch] : assigned_since[i]));
#ifndef NO_DISCARD
    if :: since != assigned_since[i] -> origin[i] = 0; log[i] = 0; log_length[i] = 0; best_input[i] = 0 :: else fi;
#endif
    assigned_since[i] = since;
    if :: IS_PRIMARY(i) && !origin[i] -> origin[i] = epoch :: else fi;
    printf("STEP worker %d activates epoch %d\n", i, epoch)
}

inline commit_window(i) {
    window = log_length[i];
    entry = (best_input[i] -> best_input[i] : MISSING);
    log[i] = log[i] | (entry << (4 * window)); log_length[i]++; best_input[i] = 0;
    printf("STEP worker %d commits window %d: input epoch %d, complete %d\n", i, window, entry / 2, IS_COMPLETE(entry));
#ifdef CHECK_AGREEMENT
    for (other : 0 .. 2) {
        assert(entry == MISSING || GET_ENTRY(log[other], window) <= MISSING
            || IS_COMPLETE(GET_ENTRY(log[other], window)) == IS_COMPLETE(entry))
    }
    skip
#endif
}

inline publish_result(i, epoch, is_complete) {
    window = GET_OPEN_WINDOW(i);
    if :: window == log_length[i] && !IS_COMPLETE(best_input[i]) -> best_input[i] = 2 * epoch + is_complete :: else fi;
#if defined(EARLY_COMMIT) || defined(SYNCHRONOUS)
    is_final = true;
#elif defined(NO_DRAIN_RULE)
    is_final = acknowledged_length[i] == log_length[i];
#else
    is_final = term[epoch] == GET_TERM(i) && acknowledged_length[i] == log_length[i] && IS_CONFIRMED(i, window);
#endif
    printf("STEP worker %d publishes window %d in epoch %d: complete %d, log %x, provisional %d\n",
        i, window, epoch, is_complete, log[i], !is_final);
#ifdef CHECK_ONCE
    assert(log_length[i] == window); /* the state has one entry for each earlier window, and none for this one */
#endif
#ifdef CHECK_PREFIX
    if
    :: sample_is_final && sample_origin == origin[i] && sample_window < window && sample_epoch <= epoch ->
        assert(((GET_PREFIX(log[i], sample_window) ^ GET_PREFIX(sample_log, sample_window)) & COMPARED_BITS) == 0)
    :: is_final && sample_origin == origin[i] && window < sample_window && epoch <= sample_epoch ->
        assert(((GET_PREFIX(sample_log, window) ^ GET_PREFIX(log[i], window)) & COMPARED_BITS) == 0)
    :: else
    fi;
#endif
#ifdef CHECK_SURVIVAL
    assert(origin[i] == 1);
#endif
#ifdef REACH_LAST_WINDOW
    assert(!(window == WINDOW_COUNT - 1 && GET_ENTRY(log[i], 0) > MISSING));
#endif
#ifdef REACH_FINAL_AFTER_PROMOTION
    assert(!(i == 2 && is_final && window == WINDOW_COUNT - 1 && origin[i] == 1 && sample_is_final && sample_epoch == 1));
#endif
}

#define GET_STANDBY_LOG(i) (tail_length[i] -> tail_log[i] : log[i])
#define GET_STANDBY_LENGTH(i) (tail_length[i] -> tail_length[i] : log_length[i])

inline commit_provisionally(i, new_entry) {
    window = GET_STANDBY_LENGTH(i);
    tail_log[i] = GET_STANDBY_LOG(i) | ((new_entry) << (4 * window)); tail_length[i] = window + 1;
    printf("STEP worker %d commits window %d provisionally\n", i, window)
}

inline publish_standby_result(i, epoch) {
    window = GET_STANDBY_LENGTH(i);
#ifdef FINAL_STANDBY
    is_final = true;
#endif
#ifndef NO_LIMITS
#ifdef NO_SYNCHRONIZED_LIMIT
    other = log_length[i];
#else
    other = (is_synchronized[i] -> log_length[i] : 0);
#endif
    /* the windows before this one whose state has more than `other` entries */
    if :: term[epoch] == GET_TERM(i) -> unconfirmed[i] = unconfirmed[i] | (((1 << window) - 1) & ~((2 << other) - 1)) :: else fi;
#endif
    printf("STEP standby %d publishes window %d in epoch %d: log %x\n", i, window, epoch, GET_STANDBY_LOG(i));
    if
    :: sample_is_final && sample_origin == origin[i] && sample_window < window && sample_epoch <= epoch ->
        assert(GET_PREFIX(GET_STANDBY_LOG(i), sample_window) == GET_PREFIX(sample_log, sample_window))
    :: else
    fi
}

#ifdef STANDBY_EPOCH
#define MAY_EVALUATE_AS_STANDBY(i, epoch) (epoch <= known_epoch[i] && standby[epoch] == i && origin[i])
#define STANDBY_STEPS(i, epoch) \
    :: d_step { MAY_EVALUATE_AS_STANDBY(i, epoch) && IS_STANDBY(i) && GET_STANDBY_LENGTH(i) < WINDOW_COUNT - 1 -> \
        commit_provisionally(i, 2 * epoch + 1) } \
    :: d_step { MAY_EVALUATE_AS_STANDBY(i, epoch) -> publish_standby_result(i, epoch) } \
    :: d_step { MAY_EVALUATE_AS_STANDBY(i, epoch) && !sample_epoch && GET_STANDBY_LENGTH(i) > 0 -> publish_standby_result(i, epoch); \
        sample_epoch = epoch; sample_window = window; sample_origin = origin[i]; sample_log = GET_STANDBY_LOG(i); \
        sample_is_final = is_final; printf("STEP a subscriber delivers that result\n") }
#else
#define STANDBY_STEPS(i, epoch)
#endif

#ifdef SYNCHRONOUS
#define MAY_PUBLISH(i, epoch) (term[epoch] == GET_TERM(i) && acknowledged_length[i] == log_length[i])
#elif defined(EARLY_COMMIT)
/* An epoch does not evaluate a window again after its own complete input. */
#define MAY_PUBLISH(i, epoch) (GET_ENTRY(log[i], GET_OPEN_WINDOW(i)) != 2 * epoch + 1)
#else
#define MAY_PUBLISH(i, epoch) true
#endif
/* A worker evaluates in every epoch up to its own that names it as primary: old epochs drain. */
#define MAY_EVALUATE(i, epoch) (epoch <= known_epoch[i] && primary[epoch] == i && origin[i] \
    && GET_OPEN_WINDOW(i) < WINDOW_COUNT && log_length[i] >= GET_OPEN_WINDOW(i) && MAY_PUBLISH(i, epoch))
#define EVALUATION_STEPS(i, epoch, is_complete) \
    :: d_step { MAY_EVALUATE(i, epoch) -> publish_result(i, epoch, is_complete) }
#ifdef ONE_INPUT_PER_EPOCH /* reduction: inputs still differ between epochs, and from MISSING */
#define COMPLETE_STEPS(i, epoch)
#else
#define COMPLETE_STEPS(i, epoch) EVALUATION_STEPS(i, epoch, 1)
#endif
#define EPOCH_STEPS(i, epoch) \
    :: d_step { known_epoch[i] < epoch && epoch <= last_epoch -> activate_epoch(i, epoch) } \
    EVALUATION_STEPS(i, epoch, 0) COMPLETE_STEPS(i, epoch) STANDBY_STEPS(i, epoch) \
    :: d_step { MAY_EVALUATE(i, epoch) && !sample_epoch && GET_OPEN_WINDOW(i) > 0 -> publish_result(i, epoch, 0); \
        sample_epoch = epoch; sample_window = window; sample_origin = origin[i]; sample_log = log[i]; \
        sample_is_final = is_final; printf("STEP a subscriber delivers that result\n") }

#ifdef READY_ONLY
byte ready_term; /* the newest term whose standby has reported that it holds the state */
#define MAY_PROMOTE (ready_term >= standby_since[last_epoch] || standby_since[last_epoch] == 1)
#else
#define MAY_PROMOTE true
#endif

inline receive_log(sender) {
    other = standby[message_term[sender]];
    if
    :: GET_TERM(other) == message_term[sender] ->
#ifdef NO_RESTORE
        log[other] = log[other] | (message_log[sender] - GET_PREFIX(message_log[sender], log_length[other]));
        log_length[other] = (log_length[other] > message_length[sender] -> log_length[other] : message_length[sender]);
#else
        log[other] = message_log[sender]; log_length[other] = message_length[sender];
#endif
#ifdef STANDBY_EPOCH
        is_synchronized[other] = 1;
#ifndef NO_REBASE
        if
        :: tail_length[other] > log_length[other] && origin[other] == message_origin[sender] ->
            tail_log[other] = log[other] | (tail_log[other] - GET_PREFIX(tail_log[other], log_length[other]))
        :: else -> tail_log[other] = 0; tail_length[other] = 0
        fi;
#endif
#endif
#ifdef READY_ONLY
        ready_term = (ready_term > message_term[sender] -> ready_term : message_term[sender]);
#endif
        origin[other] = message_origin[sender]; best_input[other] = message_input[sender]
    :: else
    fi;
    ack_term[other] = message_term[sender]; ack_length[other] = message_length[sender];
    ack_unconfirmed[other] = unconfirmed[other];
    printf("STEP worker %d receives log %x of term %d\n", other, message_log[sender], message_term[sender])
}

/* State-space reduction: remove the messages that no worker can accept any more, and unused last-window inputs. */
inline remove_fenced_messages() {
    for (other : 0 .. 2) {
#ifndef NO_FENCING
        if
        :: message_term[other] && GET_TERM(standby[message_term[other]]) > message_term[other] ->
            message_term[other] = 0; message_log[other] = 0; message_length[other] = 0;
            message_origin[other] = 0; message_input[other] = 0
        :: else
        fi;
#endif
        if
        :: ack_term[other] && GET_TERM(primary[ack_term[other]]) > ack_term[other] ->
            ack_term[other] = 0; ack_length[other] = 0; ack_unconfirmed[other] = 0
        :: else
        fi;
#ifndef EARLY_COMMIT
        if :: log_length[other] == WINDOW_COUNT - 1 -> best_input[other] = 0 :: else fi
#endif
    }
    window = 0; entry = 0; is_final = 0; since = 0; other = 0
}

#ifdef EARLY_COMMIT
#define MAY_COMMIT(i) (IS_DUE(log_length[i]) || IS_COMPLETE(best_input[i]))
#else
#define MAY_COMMIT(i) IS_DUE(log_length[i])
#endif
#ifdef NO_FENCING
#define MAY_RECEIVE(i) (message_term[i] && GET_TERM(standby[message_term[i]]) >= message_term[i])
#else
#define MAY_RECEIVE(i) (message_term[i] && GET_TERM(standby[message_term[i]]) == message_term[i])
#endif

proctype run_worker(byte i) {
    do
    :: atomic {
        if
        EPOCH_STEPS(i, 1)
#if EPOCH_COUNT >= 2
        EPOCH_STEPS(i, 2)
#endif
#if EPOCH_COUNT >= 3
        EPOCH_STEPS(i, 3)
#endif
#if EPOCH_COUNT >= 4
        EPOCH_STEPS(i, 4)
#endif
        :: d_step { IS_PRIMARY(i) && log_length[i] < WINDOW_COUNT - 1 && MAY_COMMIT(i) -> commit_window(i) }
#ifndef STANDBY_DOWN
        :: d_step { IS_PRIMARY(i) -> message_term[i] = GET_TERM(i); message_log[i] = log[i];
            message_length[i] = log_length[i]; message_origin[i] = origin[i]; message_input[i] = best_input[i] }
#endif
        :: d_step { MAY_RECEIVE(i) -> receive_log(i) }
        :: d_step { ack_term[i] && GET_TERM(primary[ack_term[i]]) == ack_term[i] ->
            acknowledged_length[primary[ack_term[i]]] = ack_length[i];
            acknowledged_unconfirmed[primary[ack_term[i]]] = ack_unconfirmed[i];
            printf("STEP worker %d receives an acknowledgement of %d windows\n", primary[ack_term[i]], ack_length[i]) }
        fi;
        d_step { remove_fenced_messages() }
    }
    od
}

inline commit_change(change) {
    window = (change < 2 -> primary[last_epoch] : standby[last_epoch]);
    entry = (change == 0 -> standby[last_epoch] : (change == 2 -> primary[last_epoch] : 3 - primary[last_epoch] - standby[last_epoch]));
    commit_epoch(window, entry)
}

init {
    atomic {
        primary[1] = 0; standby[1] = 1; term[1] = 1; primary_since[1] = 1; standby_since[1] = 1;
        origin[0] = 1; origin[1] = 1; assigned_since[0] = 1; assigned_since[1] = 1;
#ifdef RETURNING_STANDBY /* one fixed sequence of four epochs */
        commit_epoch(0, 2); commit_epoch(0, 1); commit_epoch(1, 0);
#endif
#ifdef SEQUENCE /* 0 to 15: one of the sequences of three epochs, which can be checked in parallel */
        commit_change(SEQUENCE / 4); commit_change(SEQUENCE % 4);
#endif
        run run_worker(0); run run_worker(1); run run_worker(2)
    }
    do
    /* an unrelated change; a new standby; a promotion with the old primary, or a third worker, as the standby */
    :: d_step { last_epoch < EPOCH_COUNT -> window = primary[last_epoch]; entry = standby[last_epoch]; commit_epoch(window, entry) }
    :: d_step { last_epoch < EPOCH_COUNT -> window = primary[last_epoch]; entry = 3 - window - standby[last_epoch]; commit_epoch(window, entry) }
    :: d_step { last_epoch < EPOCH_COUNT && MAY_PROMOTE -> window = standby[last_epoch]; entry = primary[last_epoch]; commit_epoch(window, entry) }
    :: d_step { last_epoch < EPOCH_COUNT && MAY_PROMOTE -> window = standby[last_epoch]; entry = 3 - window - primary[last_epoch]; commit_epoch(window, entry) }
#ifndef ANY_CLOCK
    :: d_step { due_count < WINDOW_COUNT - 1 -> printf("STEP window %d is due\n", due_count); due_count++ }
#endif
    od
}
