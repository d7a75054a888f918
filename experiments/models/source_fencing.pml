/* One source and one window, two exclusive owners, two leaders and two leaves. See journal/source-ownership.md.
 *
 * Property: a leaf never counts one owner's copy while the other owner has acknowledged a reading of the window.
 * The acknowledgements of a silent owner, until it learns of the epoch that was committed without its answer, are
 * excused. Each NO_* macro removes one safeguard.
 */
#define LAST 3 /* epochs after the initial one */
#define NONE 2
#define NO_GENERATION 255
#define OTHER(p) (1 - p)

typedef Epoch { byte owner = NONE; byte generation; byte unconfirmed; bit leaf; bit closed; bit started };
Epoch epochs[LAST + 1];
byte head;
bit has_window_started, has_moved_in_window;

typedef Owner {
  byte view; byte suspended = NO_GENERATION; byte registration = NO_GENERATION; byte confirmed; byte excused_until;
  byte batch = NO_GENERATION; /* the epoch of a complete copy in transit */
  bit is_bound; bit has_readings; bit has_acknowledged; bit is_sealed; bit is_closed; bit has_gap; bit is_released
};
Owner owners[2];

typedef Leader {
  bit knows[2]; bit is_answered[2]; bit is_newcomer[2]; byte claimant = NONE; byte generation; bit closed; bit started
};
Leader leaders[2];

byte leaf_views[2]; /* the earliest epoch that each leaf can have */
bit leaf_counts[2], is_counted[2];

#define O owners[p]
#define V epochs[O.view]
#define L leaders[l]
#define H epochs[head]
#define MAY_START (L.claimant == NONE && head < LAST)

inline check() {
  assert(!(is_counted[0] && owners[1].has_acknowledged) && !(is_counted[1] && owners[0].has_acknowledged))
}

inline append_epoch() {
  head++;
  H.owner = epochs[head - 1].owner; H.generation = epochs[head - 1].generation; H.leaf = epochs[head - 1].leaf;
  H.closed = epochs[head - 1].closed; H.started = epochs[head - 1].started; H.unconfirmed = epochs[head - 1].unconfirmed
}

inline apply_fences() {
#ifndef NO_CLOSED_FENCE
  O.is_closed = O.is_closed || V.closed;
#endif
#ifndef NO_START_FENCE
  O.has_gap = O.has_gap || V.started;
#endif
  skip
}

inline end_round() {
  L.claimant = NONE; L.generation = 0; L.closed = 0; L.started = 0;
  L.is_answered[0] = 0; L.is_answered[1] = 0; L.is_newcomer[0] = 0; L.is_newcomer[1] = 0
}

#ifdef NO_LEAF_FENCE
#define IS_CONFIRMED true
#else
#define IS_CONFIRMED (O.confirmed >= V.unconfirmed)
#endif
#ifdef NO_REGISTRATION
#define IS_REGISTERED true
#else
#define IS_REGISTERED (O.registration <= O.view)
#endif
#ifdef NO_SUSPENSION
#define IS_ACTIVE (!O.is_released)
#else
#define IS_ACTIVE (!O.is_released && O.suspended != V.generation)
#endif
#ifdef NO_HELD_ROWS
#define MAY_SEND true
#else
#define MAY_SEND (V.owner == p)
#endif
#ifdef NO_LEAF_FENCE_CHECK
#define IS_UNFENCED true
#else
#define IS_UNFENCED (!epochs[view].closed && !epochs[view].started)
#endif
#ifdef NO_OWNER_CHECK
#define LEAF_ACCEPTS true
#else
#define LEAF_ACCEPTS (O.batch > view || (epochs[view].owner == p && IS_UNFENCED))
#endif
#ifdef NO_COMPARE_AND_SWAP
#define IS_ROUND_CURRENT true
#else
#define IS_ROUND_CURRENT (L.generation == H.generation)
#endif

proctype run_owner(bit p) {
  byte leaf, view;
end:
  do
  :: atomic { /* It receives an epoch, and may skip some. */
       O.view < head ->
       leaf = V.owner;
       O.view++;
       do :: O.view < head -> O.view++ :: break od;
       if
       :: V.owner == OTHER(p) -> O.has_gap = O.has_gap || O.has_readings; O.is_bound = 0
       :: else
       fi;
       if :: O.is_bound -> apply_fences() :: else fi;
       leaf = 0
     }
  :: d_step { /* It accepts a reading: of its own source, or of an unowned one. */
       IS_ACTIVE && IS_CONFIRMED && (V.owner == p || (V.owner == NONE && IS_REGISTERED)) && !O.is_sealed ->
       O.is_bound = 1; apply_fences();
       if
       :: !O.is_closed -> O.has_readings = 1; O.has_acknowledged = O.has_acknowledged || O.view >= O.excused_until
       :: else
       fi;
       check()
     }
  :: d_step { has_window_started && O.has_readings && !O.is_sealed -> O.is_sealed = 1 }
  :: d_step { O.is_sealed && !O.has_gap && MAY_SEND && !O.is_released && O.batch != O.view -> O.batch = O.view }
  :: atomic { /* Its copy arrives. Later operators take a former leaf's output only for windows from before the move. */
       O.batch != NO_GENERATION ->
       leaf = epochs[O.batch].leaf; view = leaf_views[leaf];
       do :: view < head -> view++ :: break od;
       if
       :: LEAF_ACCEPTS && (leaf == H.leaf || has_moved_in_window) -> leaf_counts[leaf] = 1; is_counted[p] = 1
       :: else
       fi;
       O.batch = NO_GENERATION; leaf = 0; view = 0; check()
     }
  :: d_step { /* It asks the leaf. */
       V.owner != OTHER(p) && O.confirmed < V.unconfirmed ->
#ifndef NO_LEAF_EPOCH
       if :: leaf_views[V.leaf] < O.view -> leaf_views[V.leaf] = O.view :: else fi;
#endif
       O.confirmed = V.unconfirmed; O.is_closed = O.is_closed || leaf_counts[V.leaf];
#ifndef NO_MOVE_FENCE
       O.is_closed = O.is_closed || (V.leaf && has_moved_in_window)
#endif
     }
  :: d_step { /* It closes, and a leader commits its release. */
       H.owner == p && head < LAST && !O.is_released ->
       O.is_released = 1; append_epoch(); H.owner = NONE; H.generation = head;
#ifndef NO_RELEASE_FENCE
       H.closed = H.closed || O.is_sealed; H.started = H.started || O.has_readings
#endif
     }
  od
}

inline register(p) {
  d_step {
    !L.knows[p] && !O.is_released && (head < LAST || O.registration == NO_GENERATION) ->
    L.knows[p] = 1;
    if :: O.registration == NO_GENERATION -> O.registration = head;
#ifndef NO_NEWCOMER_REQUEST
          if :: L.claimant != NONE -> O.suspended = L.generation :: else fi;
#endif
          L.is_newcomer[p] = L.claimant != NONE
       :: else
    fi
  }
}

inline answer(p) {
  d_step {
    L.claimant == OTHER(p) && L.knows[p] && !L.is_answered[p] && V.generation == L.generation && !O.is_released && head < LAST ->
    O.suspended = L.generation; L.is_answered[p] = 1; L.closed = O.is_sealed; L.started = O.has_readings;
#ifndef NO_SUSPENSION_GAP
    O.has_gap = O.has_gap || (O.has_readings && !O.is_sealed)
#endif
  }
}

/* Both leaders may act at any time, which covers a deposed leader and a round that is abandoned. */
proctype run_leader(bit l) {
  byte q;
end:
  do
  :: register(0)
  :: register(1)
  :: answer(0)
  :: answer(1)
  :: d_step { MAY_START && L.knows[0] && !owners[0].is_released -> L.claimant = 0; L.generation = H.generation }
  :: d_step { MAY_START && L.knows[1] && !owners[1].is_released -> L.claimant = 1; L.generation = H.generation }
  :: d_step { L.claimant != NONE -> end_round() }
  :: d_step {
       L.claimant != NONE && head < LAST && IS_ROUND_CURRENT && (H.generation || !L.claimant) -> /* by symmetry */
       q = OTHER(L.claimant); append_epoch();
       H.closed = H.closed || L.closed; H.started = H.started || L.started;
       if :: H.owner == q && !L.is_answered[q] -> H.unconfirmed = head :: else fi;
       /* Silent: it has missed this round, or it has registered only with the other leader. */
       if
       :: !L.is_answered[q] && !L.is_newcomer[q] && !owners[q].is_released && owners[q].registration != NO_GENERATION ->
          owners[q].has_acknowledged = 0; owners[q].excused_until = head
       :: else
       fi;
       H.owner = L.claimant; H.generation = head; q = 0; end_round();
       if :: head == LAST -> l = OTHER(l); end_round(); l = OTHER(l) :: else fi
     }
  od
}

init {
  atomic { run run_owner(0); run run_owner(1); run run_leader(0); run run_leader(1) };
end:
  do
  :: d_step { !has_window_started -> has_window_started = 1 }
  :: d_step { !H.leaf && head < LAST -> append_epoch(); H.leaf = 1; has_moved_in_window = has_window_started }
  od
}
