/* Forwarding of HTTP readings for one source, window and reading. See journal/http-forwarding.md.
 *
 * The gateways adopt epochs late, and may skip some. The placer replaces owners arbitrarily, so a former owner may
 * be crashed, paused, cut off or healthy. Any message may be lost or delayed, and a sender retries at any gateway.
 * A leaf may be stale, so it counts the first complete row from anyone.
 *
 * Property: a covered window has the reading exactly once if it was acknowledged.
 * Each NO_* macro removes one safeguard.
 */
#ifndef GATEWAYS
#define GATEWAYS 3  /* or 2 */
#endif
#define EPOCHS (6 - GATEWAYS)
#define NONE 3

typedef Shard { byte first; byte second; byte first_join; byte second_join; bool is_fenced };
Shard shards[5];  /* by epoch; `is_fenced`: the window starts before `start_ns` */
byte latest = 1;

typedef Gateway {
    byte epoch;
    byte synced;                /* the epoch of the latest snapshot, or in which it last was the first owner */
    byte readings;              /* 1 if it is in the sealer of a first owner, or in the log of a second */
    byte confirmed;             /* 1 once the second owner has acknowledged it */
    bool has_repeat;
    bool is_closed; bool has_gap; bool is_closure_confirmed;
    bool has_sent_snapshot
};
Gateway gateways[GATEWAYS];

/* One frame from each first owner is in transit at a time. It has everything since the previous one. */
typedef Frame { byte epoch; byte receiver; byte readings; bool is_closed; bool has_gap; bool is_snapshot; bool is_applied;
    bool copies_log };
Frame frames[GATEWAYS];

bool has_begun;  /* the clock has come within max_lead_ms of the window */
byte acknowledged, counted;
bool is_covered;

#define SELF gateways[id]
#define VIEW shards[SELF.epoch]
#define FRAME frames[id]
#define PEER gateways[FRAME.receiver]
#define IS_FIRST (VIEW.first == id)
#define IS_OWNER(number) (shards[number].first == id || shards[number].second == id)
#define MAY_ADOPT(number) (SELF.epoch < number && number <= latest && (IS_OWNER(number) || IS_OWNER(SELF.epoch)))

/* A lease outlasts an epoch change by a bounded time, which a fence includes. So a stale owner can accept readings of
 * the window only if the window had begun, in the above sense, at the next epoch. */
bool had_begun[5];
#ifdef NO_LEASE
#define HAS_LEASE true
#else
#define HAS_LEASE (SELF.epoch == latest || had_begun[SELF.epoch + 1])
#endif

#ifdef NO_OUTPUT_COMMIT
#define MAY_RELEASE true
#else
#define MAY_RELEASE (VIEW.second == NONE || SELF.is_closure_confirmed)
#endif

#ifdef NO_GENERATION_CHECK
#define IS_CURRENT (PEER.epoch >= FRAME.epoch)
#else
#define IS_CURRENT (PEER.epoch == FRAME.epoch)
#endif

inline check_property() { assert(!is_covered || (acknowledged & ~counted) == 0) }

inline clear_frame() {
    FRAME.epoch = 0; FRAME.receiver = 0; FRAME.readings = 0;
    FRAME.is_closed = false; FRAME.has_gap = false; FRAME.is_snapshot = false; FRAME.is_applied = false;
    FRAME.copies_log = false
}

inline restart_session() {
    SELF.has_sent_snapshot = false; SELF.confirmed = 0;
    SELF.is_closure_confirmed = false
}

inline discard_readings() {
#ifdef NO_DISCARD
    skip
#else
    SELF.readings = 0
#endif
}

inline fence_window() {
    SELF.has_gap = true;
    discard_readings();
#ifndef NO_CLOSURE_WITHOUT_SURVIVOR
    SELF.is_closed = true
#endif
}

inline adopt_epoch() {
    if
    :: IS_FIRST && shards[next].first != id ->
        SELF.has_gap = SELF.has_gap || SELF.readings || SELF.is_closed;
        discard_readings()
    :: else
    fi;
    SELF.epoch = next;
    restart_session();
    if
    :: IS_FIRST ->
        if :: VIEW.is_fenced -> fence_window() :: else fi;
#if defined(NO_JOIN_EPOCH)
        if :: VIEW.first_join && !SELF.synced && has_begun -> fence_window() :: else fi;
#elif !defined(NO_SNAPSHOT_CHECK)
        if :: SELF.synced < VIEW.first_join && has_begun -> fence_window() :: else fi;
#endif
        SELF.synced = next
    :: else
    fi;
    next = 0
}

inline apply_reading() {
#ifdef NO_IDENTITY_CHECK
    SELF.has_repeat = SELF.has_repeat || SELF.readings;
#endif
    SELF.readings = 1
}

proctype run_gateway(byte id) {
    byte next;
end:
    do
    :: d_step { MAY_ADOPT(1) -> next = 1; adopt_epoch() }
    :: d_step { MAY_ADOPT(2) -> next = 2; adopt_epoch() }
    :: d_step { MAY_ADOPT(3) -> next = 3; adopt_epoch() }
#if EPOCHS > 3
    :: d_step { MAY_ADOPT(4) -> next = 4; adopt_epoch() }
#endif
    :: d_step { has_begun && IS_FIRST && HAS_LEASE && !SELF.is_closed -> apply_reading() }
    /* A later reading, a watermark or the clock seals the window. */
    :: d_step { has_begun && IS_FIRST && HAS_LEASE && !SELF.is_closed -> SELF.is_closed = true }
    :: atomic { IS_FIRST && VIEW.second != NONE && !FRAME.epoch ->
        FRAME.epoch = SELF.epoch; FRAME.receiver = VIEW.second; FRAME.readings = SELF.readings;
        FRAME.is_closed = SELF.is_closed; FRAME.has_gap = SELF.has_gap; FRAME.is_snapshot = !SELF.has_sent_snapshot;
        if :: FRAME.is_snapshot && FRAME.readings -> FRAME.copies_log = true :: skip fi;
        SELF.has_sent_snapshot = true }
    :: d_step { FRAME.epoch && !FRAME.is_applied && IS_CURRENT ->
        FRAME.is_applied = true;
        if
        :: shards[PEER.epoch].first == FRAME.receiver  /* it has already replayed its log */
        :: else ->
            PEER.has_gap = PEER.has_gap || FRAME.has_gap;
#ifdef NO_SNAPSHOT_CLOSURE
            PEER.is_closed = PEER.is_closed || FRAME.is_closed && !FRAME.is_snapshot;
#else
            PEER.is_closed = PEER.is_closed || FRAME.is_closed;
#endif
            if
            :: FRAME.is_snapshot && !FRAME.copies_log ->
                PEER.synced = FRAME.epoch;
#ifndef NO_SNAPSHOT_GAP
                PEER.has_gap = PEER.has_gap || FRAME.readings
#endif
            :: FRAME.is_snapshot && FRAME.copies_log -> PEER.synced = FRAME.epoch; PEER.readings = PEER.readings | FRAME.readings
            :: else -> PEER.readings = PEER.readings | FRAME.readings
            fi
        fi }
    :: d_step { FRAME.is_applied ->  /* the reply arrives */
        if
        :: FRAME.epoch == SELF.epoch -> SELF.confirmed = FRAME.readings; SELF.is_closure_confirmed = FRAME.is_closed
        :: else
        fi;
        clear_frame() }
    :: d_step { FRAME.epoch -> clear_frame(); SELF.has_sent_snapshot = false }  /* the link closes */
    :: d_step { IS_FIRST ->  /* answers the sender */
#ifdef NO_REPLICA_WAIT
        acknowledged = acknowledged | SELF.readings;
#else
        acknowledged = acknowledged | (VIEW.second == NONE -> SELF.readings : SELF.confirmed);
#endif
        check_property() }
    :: d_step { IS_FIRST && SELF.is_closed && !SELF.has_gap && !is_covered && MAY_RELEASE ->  /* a leaf counts its row */
        is_covered = true; counted = SELF.readings;
        assert(!SELF.has_repeat);
#ifdef REACH_FAILOVER  /* shows that the model can cover a window after a failover */
        assert(!(id == 1 && shards[1].second == 1 && SELF.epoch == 2 && acknowledged && gateways[0].readings == 1));
#endif
        check_property() }
    od
}

#define OLD shards[latest - 1]
#define NEW shards[latest]

active proctype run_placer() {
    atomic {
        shards[0].first = NONE; shards[0].second = NONE;
        shards[1].first = 0; shards[1].second_join = 1;
        if :: shards[1].second = 1 :: shards[1].second = NONE fi;
        run run_gateway(0); run run_gateway(1);
        if :: GATEWAYS > 2 -> run run_gateway(2) :: else fi
    }
end:
    do
    :: has_begun = true
    :: atomic { latest < EPOCHS ->
        latest++; had_begun[latest] = has_begun; NEW.is_fenced = OLD.is_fenced;
        if :: NEW.first = 0 :: NEW.first = 1 :: GATEWAYS > 2 -> NEW.first = 2 fi;
        if
        :: NEW.first != 0 -> NEW.second = 0
        :: NEW.first != 1 -> NEW.second = 1
        :: GATEWAYS > 2 && NEW.first != 2 -> NEW.second = 2
        :: NEW.second = NONE
        fi;
        if
        :: NEW.first == OLD.first -> NEW.first_join = OLD.first_join
        :: NEW.first == OLD.second -> NEW.first_join = OLD.second_join
        :: else ->
#ifndef NO_START_TIME
            NEW.is_fenced = NEW.is_fenced || has_begun
#endif
        fi;
        NEW.second_join = (NEW.second == OLD.second -> OLD.second_join : latest) }
    od
}
