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

No design meets the limit for every stall length or restart interval. The attempts below only move the thresholds, and were not kept.

**Longer stalls.** The leader must read the votes, send its transaction and read the reply, each in a later iteration of its event
loop, and the detection needs a probe and its timeout before that. So with stalls of over 3.3 s no repair fits in 10 s. Simulated
seconds from the crash to the commit, with five placers:

| Each iteration stalls | One process is killed | One host loses power | Most hosts do | The same, in the attempt |
|---|---|---|---|---|
| 0.5 s | 3.7 | 5.2 | 6.2 | Not run |
| 0.8 s | 5.1 | 7.6 | 10.0 | 8.4 |
| 1.2 s | 6.7 | 10.4 | 15.2 | 11.6 |
| 2 s | 9.1 | 13.1 | 23.0 | 15.1 |
| 3 s | 12.1 | 18.0 | 33.1 | Not run |

The attempt counted consecutive stalls in full towards the wait after a mass failure. It shortens that wait exactly when the placers
are the likeliest fault, and still misses the limit at 1.2 s. `test_most_workers_are_removed_within_10_seconds_while_every_placer_keeps_stalling`
is expected to fail at 2 s.

**A majority that keeps restarting.** A restart closes every link. To the new process, a worker whose host is dead and one that has
not reconnected yet look the same, until some wait has passed. If the majority restarts more often than that, it either repairs
nothing or removes running workers. Adding up the periods of several processes does not help, since a running worker can miss each
of them. With one of three simulated placers down, and the other two restarted together:

| Crashed workers | Wait | No repair in 30 s at intervals of | Repair at longer intervals |
|---|---|---|---|
| One of four | 1.25 s | 0.5 and 1 s | 1.4 s, from 1.5 s on |
| Three of four | 5 s after the start, then 3 s for the mass failure | 0.5 to 7 s | 8.1 s, at 9 s |

The attempt let the second row's two waits overlap. That repaired in 5.1 s at intervals of 5.5 and 7 s, and never at 5 s. It also takes
3 s from the time that a running fleet has to reconnect after every restart of the placers, which is far more common.
`test_workers_are_removed_within_10_seconds_while_a_bare_majority_keeps_restarting` shows both sides of both thresholds.
