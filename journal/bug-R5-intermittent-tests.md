# R5: intermittent tests

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** At 2e1f414, these sometimes failed: `full_size_solve` on two cores, `slow_worker`,
`test_slow_member_that_requests_leadership_does_not_block_commits`, and `soak --seed 1042`.

**Cause:** Not isolated. The soak saturates the four cores on which it ran.

**Fix:** None is confirmed; still open. The fixes for H6 and H16 changed the code behind two of them, but no series of runs
shows that the failures have stopped.

**Test:** No deterministic test reproduces them.

## The slow-disk test's duration

Its two waits allow 60 s each. In 12 runs they took up to 35 and 25 s, and an earlier run took 58 s in all. There were two causes:

- Each brief quorum reset `QuorumTimer`, and a longer election timeout needed 5 s without one. Outages now add up.
- Founders omitted a member that was still leaving the failed generation, and then abandoned their attempt for it, repeatedly.
  They now wait up to 1 s for such a member.

In 24 runs afterwards, the waits took up to 28 and 16 s. `tests/store/test_quorum_timer.py` shows both causes.

With that change, `test_writes_are_accepted_up_to_the_limits_and_refused_beyond[etcd]` failed once, on a shared disk at a load
of 80: its only member restarted with a longer timeout during a call. A sole member holds no election, so it no longer does.
One stall of over 5 s still restarts it, and the log does not show which of the two it was.
