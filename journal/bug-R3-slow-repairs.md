# R3: slow repairs

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** Repairs took over 10 s in campaign seeds 9, 225 and 513, and with five stalling placers.

**Cause:** Restarted placers were slow to vote and to form a quorum. See placer-tuning.md.

**Fix:** The store's and the detector's earlier changes. One run each took at most 4.9 s from injection to commit for seed 9, 3.9
s for seed 225 (both `--basic-faults`) and 4.0 s for seed 513. A seed does not fix the timing, so one pass of seed 513 does not
show that its earlier 18 s cannot recur.

**Tests:**

- `tests/simulation/test_evacuation.py::test_a_starting_placer_that_keeps_stalling_completes_the_majority_for_a_repair`
- `tests/simulation/test_open_failover_bugs.py::test_a_paused_worker_is_removed_within_10_seconds_while_every_placer_keeps_stalling`

## Every placer stalls

With stalls of 0.8 s in each iteration of five simulated placers, a majority agreed on a paused worker after 2.7 s, but the
commit came at 18.0 s. The leader waited 0.3 s for further failures on its observer clock, which advances 20 ms per stall.
That wait now also ends after 2 s of fleet time.

The wait after a mass failure and the grace period after a start also ran on the observer clock. They now count up to 0.5 s of each
stall too, so a single pause ends neither, and neither is ever shorter in real time. Simulated seconds to the commit, from the
crash or the placers' start:

| Each iteration stalls | Most workers crash, before | After | Placers start beside a dead worker, before | After |
|---|---|---|---|---|
| 0.1 s | 16.7 | 4.0 | 7.7 | 1.9 |
| 0.2 s | 33.2 | 5.0 | 16.2 | 4.8 |
| 0.8 s | Over 60 | 10.0 | 56.5 | 12.9 |
| 2 s | Over 60 | 21.2 | Over 60 | 26.1 |

Tests, in the same file: `test_most_workers_are_removed_within_10_seconds_while_every_placer_keeps_stalling` and
`test_placers_that_start_and_keep_stalling_remove_only_the_dead_worker_within_10_seconds`.

## Still open

- **Longer stalls.** A probe, the votes and a commit each take iterations of the event loop, so some stall length exceeds any limit.
  The first test above is expected to fail at 2 s.
- **A majority that keeps restarting.** With one of three simulated placers down, the other two were restarted together or in turn.
  At intervals of 1.5 s or more, the repair took 1.4 s. At 1 s or less it never came: a placer that has run for under 1.25 s
  cannot tell a dead worker from one that is waiting to reconnect, so no failure is detected.
