# Fault tests on real processes

## Problem

The simulation runs the state machines, but not sockets, signals, the scheduler, the GIL or etcd. The same promises
need evidence from real processes, under load.

## Design

Each case is a scenario file and a few assertions. Every case requires a history without violations and full coverage
in its last two windows. That alone was not enough: most of the runtime bugs below violated no promise, and were found by
a case's own assertions, such as "no operator moves" or "no coverage is lost".

Most cases use 20 workers, 5 placers with etcd and 50,000 readings/s, so that they fit on 2 cores. The two-domain cases
use 60 clusters, and `full_size_solve` uses the full 3,000 operators with a tenth of the readings. The first 29 tests took
4 minutes with four at a time, and 15 minutes one by one on 2 cores.

The first runs shared a 32-core machine whose load average was between 40 and 460. That was not planned, but it exposed
the cascade sooner than the test written for it would have.

## Bugs found in the runtime

| Scenario | Symptom | Cause | State |
|---|---|---|---|
| `heartbeats_cut` | LCS 4.0 with a healthy data plane | With every worker unheard, the leader committed an epoch with no workers, and clients followed it | Fixed: clients stay on the last epoch that assigns an operator |
| `classifier_moves` | A moved classifier was warming up for 6 and for 12 windows | It scored and learned before its baseline arrived | Fixed. It was intermittent: the second run passed without the fix |
| `saturated_cpus` | Three clusters declared dead in a chain, 36 operators shed, LCS 5.0 | The probe timeout followed idle workers and had a 0.35 s cap, so whichever cluster received the operators failed next | Fixed |
| `data_links_cut` | A broken worker was readmitted 6 s into a 15 s quarantine | Only the evicting leader knew of the quarantine, and a rebalance changed the leader | Fixed. It was intermittent: it needs that leader change |
| `inbound_partition` | LCS 3.6 and 5.6 when the root's power domain could send but not receive | Its relays kept reporting its workers as alive, so they were removed only as silent data links, one per second | Fixed: a relay names no worker unless a placer acknowledges its reports. That alone still lost 3.0, because a placer inside the domain acknowledged them; now only a placer with a majority does |
| `partition_without_majority` | A healed worker was quarantined for 15 s | The returning majority acted on silent-link reports that dated from the outage | Fixed: reports older than 1 s, and those by or about a worker that was unreachable, are discarded. That passed only in the simulation; a placer that stalled or had no majority now also ignores reports for one ping timeout |
| Campaign 4, then `crash_without_placers` | Repairs 13.5 s and 10.6 s after the injection | Each restarted placer waited 5 s before it voted a worker down, and the waits added up over restarts | Fixed: once most workers have connected, the start-up grace period ends 1.25 s after the last connection |
| `old_disks_without_workers` | Two different epochs 4, and an acknowledged drain lost | Placers on rolled-back disks had heard no worker, and removed them all from the old epoch | Fixed: no commit until a worker has reported its epoch, nor while the placer is behind it |
| `majority_rolled_back` | `/healthz` was ready with epoch 3 after epoch 4 | A restarted placer reported the store's epoch at once | Fixed: it is not ready until it has caught up with the workers |
| Soak, seed 2 | A repair took 16.1 s with a connected majority | A restarted etcd member discarded an intact disk; see below | Fixed: it keeps its identity |

## Known misses

- At 9ae6d38, campaign seed 9 exceeds the limit: 13.6 s from the injection, over four overlapping placer restarts.
  [store-rejoin.md](store-rejoin.md) has the cause. The soak was not repeated at that commit.
- The time from a restart of all placers to a repair includes the start of their processes. With a second cluster and a
  simulation on the same 4 cores, `crash_without_placers` took 13.0 s from the restart, of which 1.0 s followed the
  detection. Alone on those cores it took 5.0 s.
- `full_size_solve` once falsely detected a worker for 0.3 s, on 2 cores that other jobs also used. Parsing has since moved
  to a sidecar and the peer timeout adapts, but this journal has no later run on 2 contended cores.
- A block-level rollback can lose an acknowledged write while members are absent, and an etcd learner cannot complete a
  quorum. [store-rejoin.md](store-rejoin.md) states both conditions.
- Crashes are SIGKILL, which keeps the page cache. Only the runs on separate machines drop unsynced writes.

## Tests that were wrong

| Test | Error | Replacement, reviewed by the runtime's author |
|---|---|---|
| `root_domain` | A rebalance moved the root out of the selected domain 220 ms before the pause | The later faults are 4 to 5 s earlier, and the test asserts that the root was in the domain at each injection |
| `full_size_solve` | It counted a stalled follower's "no leader" as an election | It reads every leader change from the placers' logs, not only sampled polls, and requires that no other placer leads |

[test-review.md](test-review.md) found both replacements less strict than the originals, and tightened them.

The suite and the campaign first kept each run's data directory. etcd preallocates its log, so about 100 runs filled
70 GB. They now keep only logs and histories.

## Random campaigns

A run draws 55 faults at a mean interval of 2 s, each lasting 0.05 to 20 s, so two or three are usually active. Targets
range from one worker to all five placers, and may already be down. Runs lose their placer majority on purpose; the
largest losses of coverage are a root that fails while no repair is possible.

| Campaign | Seeds | Faults | Wrong results | Late commits reported |
|---|---|---|---|---|
| 1 | 1 to 4 | 217 | 0 | In 2 runs; both were errors of the checker |
| 2 | 1 to 9 | 489 | 0 | In 2 runs; see history-checker.md |
| 3 | 11 to 18 | 436 | 0 | 0. Seeds 19 to 22 were aborted by the full disk |
| 4 | 1 to 20 | 1,083 | 0 | 0. The rule of campaign 2 would have reported the 13.5 s above |

## The soak

A restart hides a leak, so the soak confines crashes to one power domain and judges only the processes that ran
throughout. The others are still paused, partitioned, slowed and given wrong clocks. "Bounded" means that a process's
peak in the last third is within 10% plus 4 MB, or 16 descriptors, of its earlier peak. For a 50 MB worker, a leak below
about 1 MB per minute passes a 30-minute run, so the output also lists the peak of each third.

| Run | Faults | Violations | Resource limits |
|---|---|---|---|
| 15 minutes, seed 1 | 75 | 0 | All met |
| 30 minutes, seed 2 | 150 | 0 | One exceeded: an etcd member's descriptors peaked at 62, 67 and 93 |
| The same with a 10 s keep-alive | 150 | 0 | Two exceeded: a member's peak rose from 61 to 94, and a placer's from 117 to 153 |
| The same with bounded connections, at 746930c | 150 | One repair took 16.1 s | All met: members peaked at 67, 66 and 70 descriptors, placers at 122, 125 and 124 |
| The same with resumed identities, at 3cc82c8, on 4 cores | 150 | 0; the longest commit took 2.6 s from detection and 5.8 s from injection | All met: members peaked at 67, 65 and 68 descriptors, placers at 121, 122 and 124 |

## The soak's descriptor limit

Wrong guess: that idle connections accumulated. Shortening the keep-alive from 300 s to 10 s changed nothing. Pausing or
partitioning the leader of a quiet cluster did not reproduce the peak either.

Replaying the seed's faults from 1,260 s to 1,690 s, with every descriptor classified each 0.4 s, gave peaks of 84 and 140.
The growth was in client connections: 18 from a placer to its own member after the leader's partition at 1,525 s, and 21
after 1,617 s, when two placers are partitioned while a third restarts. A call that etcd could not complete opened a
connection for each hedged attempt, and every other attempt went to the local member. The client now holds at most four
connections per member (store-failover.md). In the regression test, three calls without a quorum opened 37 before the change.

## The soak's 16 s repair

From 762 s of the schedule, with placer 4 paused:

1. Placer 0 restarted with an intact disk, found a quorum of 1, 2 and 3, and discarded its data to rejoin as a learner.
2. About 0.2 s later, before the promotion, placer 2 was partitioned for 16 s.
3. Placers 0, 1 and 3 were a connected majority with only two voters, so nothing was committed until the partition ended.

No result was wrong and no write was lost. The checker is right, because no fault had damaged placer 0's disk. The two earlier
runs of this seed did not hit that interval. A member with an intact disk now keeps its identity
([store-rejoin.md](store-rejoin.md)), and `tests/store/test_resume.py` injects the second fault at each step of the restart.

## Audit of 64fc93b to ba2e370

The simulator found no violation in 12,000 schedules (seeds from 700000). Directed comparisons of the two commits found these:

| Case | 64fc93b | ba2e370 |
|---|---|---|
| `cold_start_timeout_ms` of one hour; one member is still starting, one is rolled back, one is absent | Waits | Loses an acknowledged write |
| `chmod -R` of three founders that have never connected | Starts | Does not start: three cluster IDs |
| One of three founders has never joined, and another disk is lost | Recovers | Does not start; founds an empty store if that disk is bootstrapped |
| A failure after `workers_per_cluster` has changed | The proposal raises `ValueError` | The same; no repair until an admin change |
| Two drains that move a classifier with a baseline above 1 MiB | No `warming_up` | 1 and 2 windows of it |
| 20 frames of 8 MiB on one link in one loop iteration | 20 arrive | 1 arrives, and the link closes |

These checks found no defect:

- 24 bootstraps with random crashes, and term clocks from 1970 to 2255, kept all 2,007 acknowledged writes.
- 7,669 epochs of random failures, joins, drains, inventories and pipelines respected capacity and `allowed`.
- Classifier scores of 6,000 windows were identical in both commits, also with each other's checkpoints.
- A rolling upgrade with TLS at 1.2 million readings/s, with clients of both commits, lost no window.
