# R5: intermittent tests

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** At 2e1f414, these sometimes failed: `full_size_solve` on two cores, `slow_worker`,
`test_slow_member_that_requests_leadership_does_not_block_commits`, and `soak --seed 1042`.

**Cause:** Not isolated. The soak saturates the four cores on which it ran.

**Fix:** None is confirmed; still open. The fixes for H6 and H16 changed the code behind two of them, but no series of runs
shows that the failures have stopped.

**Test:** No deterministic test reproduces them.

## The slow-disk test's duration

Three runs took 30, 32 and 58 s, and the test's waits allow 60 s. In the slowest, the quorum came and went for 36 s before the
election timeout was raised: each successful read resets `QuorumTimer`, and a raise needs 5 s without one. No fix was tried.
