# R19: tests that the unreleased work had weakened

**Found.** By a review of that work's own report.

**Fixed.** Every process test had moved to tmpfs, where a sync costs nothing. `scripts/test` now runs the store's tests,
the lost and impaired disks and the released data on a disk, through the `durability` marker.

**The paused etcd.** `resume_processes` again fails if a supervisor has replaced the paused process. Both tests that use it
passed 12 runs on etcd 3.4, and two each on 3.5, 3.6 and 3.7. The earlier replacement's cause is unconfirmed.
By the code, a supervisor replaces its etcd if it hears another generation for 0.3 s, and the harness now withholds all reports
from a paused member. One later replacement had another cause: the tests ran in the background, their shell exited, and the paused etcd
got the SIGHUP of an orphaned process group.

**The crashed members.** The original assertion required every member's own peer URL at once. Its replacement polled and accepted
unused URLs, which hid an outage. A member is paused for over 5,000 Raft entries while another joins, and resumes as two of the five
crash. The three survivors had no quorum for 5 s, and then founded a generation. No acknowledged write was lost.

**Cause.** A starting etcd waits on every silent member, so a join gives the absent ones a peer URL that refuses at once. Only the
member itself restored its URL, which needs a quorum. Raft messages use streams that the member dials, but etcd's `snapshotSender`
dials the peer URL. The leader logged `failed to send database snapshot ... dial unix absent-...`.

**Fix.** The unused URL encodes the original. The joining placer restores it as soon as its learner answers, before the promotion.
The Raft leader does so if that placer has failed.

If the quorum comes to depend on the member during the join itself, no URL can be changed. The member then compares its Raft index
with a peer's, and restarts without waiting for the timeout. In two runs each, commits resumed after 3.4 and 3.5 s instead of 8.0
and 9.1 s.

**Cost.** One more configuration change per absent member and join. A join by a placer of 0.2.2 still discards the URL.

**Tests** in `tests/store/test_rejoin.py`:

- `test_member_rejoins_from_a_snapshot_while_a_peer_is_paused` has the original assertion again, and fails without the fix.
- `test_a_member_that_missed_a_join_and_a_snapshot_completes_the_quorum` had failed in only one of five runs. The paused member's
  socket buffers up to 512 appends, which probably spared it the snapshot, so the test now writes 7,000 entries instead of 5,750.
- `test_a_paused_member_regains_its_peer_url_if_the_joining_placer_crashes`
- `test_a_member_that_cannot_receive_its_snapshot_restarts_before_the_quorum_timeout`
