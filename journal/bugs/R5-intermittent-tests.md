# R5: intermittent tests

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** At 2e1f414, these sometimes failed: `full_size_solve` on two cores, `slow_worker`,
`test_slow_member_that_requests_leadership_does_not_block_commits`, and `soak --seed 1042`.

**Cause:** Not isolated. The soak saturates the four cores on which it ran.

**State:** Each series ran on two cores of a machine whose other cores were busy, on 30e386d and 9f735f1.

- `slow_worker` and the slow member's test each passed 12 of 12 runs. The fixes for H6 and H16 had changed the code behind them.
- `full_size_solve` failed 13 of 13 runs, at various assertions: lost coverage, elections, and a deploy that timed out. It passes
  in the whole suite on 32 cores. On 62745e0 it passed 1 of 2 runs on four cores, and 1 of 1 on six.
- The soak was not repeated.

**Why `full_size_solve` fails on two cores.** It limits only the placers to two cores, and expects the other processes to have
their own. Its 60 workers, 5 placers and 5 etcd members used these cores, sampled every 3 s in one run on six:

| Commit | Lowest | Highest |
|---|---|---|
| 2e1f414 | 2.1 | 4.0 |
| 62745e0 | 3.2 | 4.8 |

The machine's other cores were busy, which inflates CPU time. On a quieter one, 0.2.3 used 2.2 cores before the solve, and the test
failed on two again. It can pass there only with a smaller workload, which would weaken it, or with much less CPU time, which was not
attempted. The expected failure `test_the_fleet_of_the_full_size_solve_fits_on_two_cores` measures that use. It is not strict, because
the figure depends on the machine.

With the array data plane and the timeouts of [detection.md](../detection.md), that expected failure passed in two of two runs on two cores
of a busy machine, and `full_size_solve` in one of them. The other run's assertion was not recorded, so R5 stays open.

It has passed ever since, so the CPU time at rest is no longer the cause. That test is deleted: it was a speed measurement, and it could not fail.
`full_size_solve` then passed on three cores of a loaded machine, and failed its deployment's assertion while two other fault tests shared them. The soak was not repeated.

## The slow-disk test's duration

Its two waits allow 60 s each. In 12 runs they took up to 35 and 25 s, and an earlier run took 58 s in all. There were two causes:

- Each brief quorum reset `QuorumTimer`, and a longer election timeout needed 5 s without one. Outages now add up.
- Founders omitted a member that was still leaving the failed generation, and then abandoned their attempt for it, repeatedly.
  They now wait up to 1 s for such a member.

In 24 runs afterwards, the waits took up to 28 and 16 s. `tests/store/test_quorum_timer.py` shows both causes.

In four more runs of both slow-disk tests on crowded cores, no wait exceeded 24 s. While any member has a quorum, however briefly,
another that times out rejoins instead of raising the timeout, and a join on slow disks takes over 10 s. That was left unchanged:
a more eager rule would also restart the stores of machines that are merely busy.

With that change, `test_writes_are_accepted_up_to_the_limits_and_refused_beyond[etcd]` failed once, on a shared disk at a load
of 80: its only member restarted with a longer timeout during a call. A sole member holds no election, so it no longer does.
The log does not exclude the other cause, a single stall of over 5 s. A sole voter now gets 30 s, since a restart only fails its
pending writes. `tests/store/test_disk_faults.py::test_a_sole_member_completes_a_write_after_a_stall_of_8_seconds` shows it.
The cost is that a sole member that hangs is replaced after 30 s. The first version also applied to a single placer whose etcd
still had other voters, which paused its growth to three placers for 30 s.
