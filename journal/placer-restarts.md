# From a placer's restart to a repair

## Problem

Campaign seed 9 exceeded promise 5's 10 s in about one run of five. A domain is paused while the placers lose their majority three
times, and the checker adds up the periods with a majority. The first period lasts 6.6 s, and a run fails if it ends without a
commit. A restart that completes a majority had these steps, on an idle machine:

| Step | Seconds | Began after |
|---|---|---|
| Imports and the solver's kernels; 0.4 s of it is needed for the store | 0.9 to 1.3 | |
| The store's wait for absent members | 3 | The imports |
| etcd's start and election | 0.3 to 0.7 | That wait |
| Workers and peers reconnect | 0 to 1 | The imports |
| The failure detector's grace period | 1.25 | The reconnections **and** the first epoch, which after a total outage comes from the store |

## Options

| Option | Verdict |
|---|---|
| **Wait for absent members while the solver loads** (`launcher.py`). The imports run in a thread that ends before the sidecars are forked. | Chosen |
| **Count the grace period from the last reconnection**, not from the first epoch | Chosen |
| **Connect to a peer as soon as its heartbeat arrives** | Chosen. In traces, the election followed the start by 0.01 s instead of up to 0.8 s. |
| **Replace a member that crashes while starting** after 0.5 s and a refused connection, instead of 2 s | Chosen, with the restriction below. A power loss causes no refusal, and still takes 2 s. |
| Running members remember an interrupted wait for 30 s (56ded35) | Built and removed: it lost writes |
| A peer's failure vote shortens the grace period to 0.25 s (56ded35) | Built and removed: it removed healthy workers |
| The store's supervisor in its own process | Not built: the same gain as the thread, for another resident process per placer |
| Skip the wait if a running member saw this disk's latest state | Not built: needs a synced write twice a second, and a snapshot of a stopped placer defeats it |
| Skip the wait if a mark in volatile memory matches the disk | Not built: no help after a power loss |
| No garbage collection during the imports | No gain above the noise, in four runs each |

### What the independent audit found

Each was reproduced with real etcd or real placers, and b6b0d7d had none of them. Every loss needs a block-level rollback.

| Defect | Cause | Fix |
|---|---|---|
| An acknowledged write was lost when loading took 5 s | The wait expired while the member with the write was visibly loading | While any peer loads, the wait counts as it did before |
| The same, when that member had a copied disk | Only intact disks were announced during the load | All are |
| The same, after an earlier outage or a crash loop | A remembered wait was used up before the members with the write started | Nothing is remembered |
| The same, when a starting member stalled for 1 s | It was replaced, so four ran and three elected without the latest log | Replace it early only if two members have that log |
| Healthy workers were removed in 14 of 56 restarts | Two restarted placers adopted the vote of one that was cut off from 40% of the workers | No vote is adopted |
| SIGTERM was ignored between the two event loops | uvloop leaves its handler installed | The first loop installs none |

The wrong guess behind the third was that a remembered wait is as safe as an uninterrupted one. The wait protects members that start
at about the same time, and each restart is a new such time.

A stall of over 2 s has the fourth effect in b6b0d7d too. No timeout can tell a stall from a crash, so it is a stated limit of the store.

## Measurements

`python -m benchmarks.placer_restarts`, 60 workers, alternating, three runs each: median (worst) seconds to the commit. The host was
contended in two of b6b0d7d's runs, so its best run is given too. 871d30c has both removed options;
[the figures of protocol 1](protocol-1-figures.md#placer-restarts) have the last measurement.

| Placers | b6b0d7d | Its best | 871d30c | What acts |
|---|---|---|---|---|
| 5 crash, 5 restart | 3.1 (4.4) | 3.1 | 3.1 (3.2) | Nothing: reconnection and grace period dominate |
| 5 crash, 3 restart | 5.5 (6.6) | 5.4 | 3.7 (3.9) | Both overlaps |
| 3 crash, 3 restart | 3.0 (3.2) | 2.4 | 2.0 (2.2) | The adopted vote |
| 3 crash, 1 restarts | 4.3 (4.4) | 4.0 | 3.5 (3.6) | The wait's overlap alone |
| 3 crash, 1 restarts twice | 4.4 (4.7) | 4.1 | 1.9 (2.1) | The remembered wait |

Seed 9 on the same 16 VMs with four virtual CPUs, whose speeds differ by about two times:

| Commit | Failed runs | Longest time from the injection |
|---|---|---|
| b6b0d7d, alternating with 3b9ab23 | 6 of 32 | 11.1 s |
| 105ac9e, with both removed options | 0 of 16 | 4.8 s |
| 3b9ab23, without them | 3 of 32 | 13.8 s |
| c84ba88: a crashed starting member is replaced early, and probes during the load count | 0 of 48 | 4.9 s |
| ad809ae: only if two members have the latest log | 0 of 32 | 6.3 s |

Three at a time on 8 cores, the seed still failed in one of four runs after that ([fault-tests.md](fault-tests.md)). The next step
would be a placer that votes before it has loaded the solver.

In the two failures of 3b9ab23 that were traced, a selected member crashed 0.5 s after it had launched etcd, and its substitute waited 2 s.

The first runs had no bytecode cache by mistake, even for the standard library, so a start took 3 to 5 s. Seed 9 then failed in 11 of
16 runs of b6b0d7d and 6 of 8 of 81e0220. At that speed its starts alone add up to about 10 s. A majority that keeps crashing faster
than it starts commits nothing, whatever the design.

## Other seeds

A single seed says little, so 48 unused ones ran at b6b0d7d, without the cache. Five failed, and a sixth showed a defect.

| Seed | Observation | Cause | Outcome |
|---|---|---|---|
| 220 | No repair for 7.5 s with four placers up | A placer that stalled 492 ms per loop iteration won the election, and needs many iterations to commit | Such a placer is demoted. In the regression test, detection to commit fell from over 4 s to 0.04 s. |
| 124 | Coverage was lost after the last fault had ended | Two recovered workers were evicted on overload reports of up to 5 s earlier, at 97% utilization | A report counts for 2 s, and each eviction needs a new one |
| 300, 327 | 10.5 and 13.0 s | Slow starts and the grace period; in 327 probably a slow placer too | Both pass at 105ac9e, with the cache |
| 100 | 11.7 s | A [false report](history-checker.md) | The checker was corrected |
| 225 | 10.5 s from the injection, without a detection | The third of three placers stalls 778 ms per loop iteration, from 1.5 s after its start | **Not fixed** |

That placer runs for about 0.1% of the time. Starting etcd and the grace period each take it tens of iterations, and ignoring its own
stalls is what keeps it from false detections. The checker still counts it towards the majority, so the seed fails.

At 105ac9e, 78 of 80 seeds passed: all but 100 and 225. At c84ba88, 48 further seeds with 2,592 faults all passed, in at most 6.4 s from
the detection and 7.8 s from the injection. The two slowest from the injection also had slow placers in a bare majority.
At ad809ae, seeds 100, 124, 220, 300 and 327 passed twice each, and 225 failed twice.

## Several slow placers

A soak of b6b0d7d at six times the usual fault rate had three late repairs in 1,764 faults. One followed three restarts of the third
placer. The other two, of 20.4 and 15.8 s, had slow placers. So a worker was paused while some placers stalled 780 ms per loop
iteration and others were paused. These are the seconds to the commit in three trials, with 12 clusters on 32 cores:

| Slow | Paused | Before | With the votes kept |
|---|---|---|---|
| 1 | 2 | 1.8, 7.5, 3.6 | 2.6, 1.9, 2.8 |
| 2 | 1 | 3.0, 3.5, 6.5 | 1.9, 3.4, 4.1 |
| 2 | 2 | **Over 22, 20.8, 14.3** | 6.2, 4.2, 4.1 |
| 3 | 0 | 3.2, 3.0, 9.2 | 1.6, 3.8, 4.0 |
| 3 | 1 | 3.2, 4.6, **over 22** | 3.2, 3.8, 4.0 |
| 4 | 0 | | 6.8, 3.5, 5.5 |
| 5 | 0 | **Over 22 in each**; 7.2, 7.2 and **10.7** at 300 ms | Not run |

The stall exceeds the longest peer timeout, so two slow placers counted at the same time only if their stalls were in phase. A longer
timeout would delay every leader's replacement, also because a slow peer's old heartbeat names the dead leader. Instead, a peer that
sends only short bursts now counts towards the majority and the votes for 1.5 times its last stall, and takes no other part in the
election meanwhile. With a stall of 600 ms, 18 further trials took at most 4.6 s.

With five slow placers no healthy one can commit, and a commit takes too many loop iterations. That is **not fixed**.
