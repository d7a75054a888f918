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

**Still open:** The waits after a mass failure and after a placer's start also run on the observer clock. A commit took two
iterations in these runs, so stalls of 5 s cannot meet the limit. A bare majority that keeps restarting was not examined.
