# H112: A restarted placer could fail to rejoin an idle store

**Found by:** The project's own run of CI. `test_member_rejoins_from_a_snapshot_while_a_peer_is_paused` failed once with etcd 3.6.

**Symptom:** A learner restarted for 60 s without becoming a voter, and its etcd logged "too many requests". 0.2.2's rejoins are slow in the same way.

**Cause:** etcd refuses proposals while its commit index is over 5,000 above its applied index, and applying a snapshot does not advance
the latter. If the snapshot ended the log and the learner's first proposal was lost, it could never publish itself.

**Fix:** While it is a learner, a supervisor adds a log entry that changes no key twice a second, through a live peer.

With five real members of etcd 3.6 and 5,750 entries, 24 rejoins took at most 11.9 s. Without the fix, 3 of 23 took 15.9 to 16.9 s, and needed a
third attempt. The 60 s case did not repeat in 11 runs of the test, before the fix.

**Limit:** etcd repeats a lost proposal only after 5 s, so about half of those rejoins still take over 5 s. The other members commit meanwhile.

**Test:** `tests/store/test_learner_start.py`, with a mock of that behaviour.
