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

- With the runtime of 85ae69d, three of four fresh soak seeds exceeded workers' growth limits, and no soak has reached etcd's
  plateau. [store-memory.md](store-memory.md) lists the runs.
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

By 942e0a8 these were fixed, except the founder that has never joined, which is a documented limit.

These checks found no defect:

- 24 bootstraps with random crashes, and term clocks from 1970 to 2255, kept all 2,007 acknowledged writes.
- 7,669 epochs of random failures, joins, drains, inventories and pipelines respected capacity and `allowed`.
- Classifier scores of 6,000 windows were identical in both commits, also with each other's checkpoints.
- A rolling upgrade with TLS at 1.2 million readings/s, with clients of both commits, lost no window.

## Promise check of 942e0a8

One run of each, by a model that did not write the system. The last two columns are the longest times to a commit.

| Run | Faults | Results | Outcome | From detection | From injection |
|---|---|---|---|---|---|
| `fault_campaign --runs 12 --jobs 3`, 12 cores | 650 | 7,190 | No violation | 5.1 s | 7.8 s |
| `soak --seed 3`, 6 cores | 150 | 10,902 | No violation; **one resource limit exceeded** | 0.5 s | 1.0 s |
| `simulate`, stopped after 70,000 schedules | 250,911 | 597,375 | **3 schedules failed** ([simulation.md](simulation.md)) | | |
| 1,200 workers on 68 VMs | 46 | 3,876 | No violation | 5.1 s | 6.2 s |

Campaign seed 9 took 13.6 s from the injection at 9ae6d38, and 4.5 s now. b2d52bb fixed its cause
([store-rejoin.md](store-rejoin.md)); this run did not measure that commit by itself.

### The VM run

600 windows at 2,037,000 readings/s, with round trips of 20 to 60 ms, had 142 epochs and a median latency of 129 ms. They lost
7.84 coverage-seconds. 45 faults were drawn at random, one at a time, 3 to 7 s apart. The draw had no outbound partition, so
one was added at the end. The checker cannot see faults from outside, so the times from injection compare the injector's log
with the first epoch at the subscriber that lacks the whole domain.

| Fault | Count | LCS | From injection |
|---|---|---|---|
| One domain: 9 pauses, 9 power losses, 5 partitions, 3 one-way partitions | 26 | 0 | At most 0.9 s |
| One domain, 3.1, 4.5 and 5.4 s after all placers restarted | 3 | 1.11, 0.05 and 0 | 6.2, 3.0 and 0.9 s |
| Partition of two domains, which sheds about 340 operators | 5 | 0.41 to 0.44 | At most 1.3 s |
| Partition of two domains with the root, 3.8 s after a third placer restarted | 1 | 4.55 | 5.7 s |
| 3 power losses of all placers, 3 periods of slow disks on all placers, 3 full placer disks, 2 clock steps | 11 | 0 | |

The zeros are weaker evidence than their count suggests. No single-domain fault hit the root, and 14 of the 29 hit a domain
that had no operators yet after its previous fault. A full disk lasted 8 s, and etcd preallocates its log.

### The soak's etcd memory

One member's resident memory peaked at 63.6, 67.9 and 79.8 MB in the three thirds, against a limit of 78.7 MB. The mean of the four
members was 66.0, 72.8 and 80.8 MB. Every other quantity met its limit. The limit is unchanged, and the run counts as failed.

The first guess, the 5,000 log entries that etcd retains, explains only part. With the soak's epochs as payloads and no faults, a
member gains 1 MB per 100 commits, where the soak gained 7. It then holds 89 to 93 MB at 6,000 commits, and 93 to 99 MB at 12,000.

Heap profiles under faults attribute about 33 MB to fixed-size channels and buffers of the peer transport, some of which a
reconnection allocates again. The heap is at first larger than the resident memory, so the rest of the growth is probably the first
use of those pages. Over 491 faults, a member's sampled heap grew from 42 to 49 MB, and held 6 MB of log entries at the end. Its
goroutine count did not grow. No leak was found, but no run under faults reached the plateau: this one ended at 2,100 entries.
The peak later proved to be a spike during a member's rejoin ([store-memory.md](store-memory.md)).

## Promise check of c484219

c484219 has the source of fe997b0. The default soak and the VM run were not repeated.

| Run | Faults | Results | Outcome | From detection | From injection |
|---|---|---|---|---|---|
| `simulate`, 100,000 schedules | 358,188 | 855,511 | No violation | | |
| `fault_campaign --runs 12 --jobs 3`, 12 cores | 648 | 7,248 | No violation | 3.5 s | 7.8 s |
| `soak --seed 3 --minutes 33 --mean-interval 4` | 491 | 12,330 | No wrong result; **one late repair reported, 14 resource limits exceeded** | 4.4 s | 11.3 s |

That soak ran to profile etcd, and shared its 12 cores with the simulation for 25 minutes. etcd met its limit, with mean peaks of
77.3, 79.8 and 85.2 MB.

- **The late repair is a false report.** At 143 s, placer 0 had crashed, placer 2 was partitioned, and placer 4's heartbeats were
  cut. The three reachable placers reported no majority. `find_side` considers only complete partitions, so the checker assumed one.
  [history-checker.md](history-checker.md) describes the correction. With those links marked as cut, the longest repair is 1.9 s.
- **Twelve workers exceeded the descriptor limit, and two the memory limit.** The mean peaks were 68, 70 and 85 descriptors, and the
  highest 121, 125 and 128. The probable cause is at 1,725 s: with the inbound traffic of three placers dropped, one of them committed
  an epoch without any worker. Clients stayed on the previous epoch, and 18 s later the workers rejoined in steps, nine at first.
  The next section reproduces it.

## An epoch without workers

Three of five placers whose inbound traffic is dropped still form a majority, and remove every worker. This had three effects.

| Effect | Before | Fix | After |
|---|---|---|---|
| The epoch reaches the workers, which stop a healthy pipeline | 5.1 coverage-seconds lost in a simulated 10 s partition. None in three real runs | Workers ignore an epoch without members, as clients do | 0 |
| The workers rejoin in steps | With 60 real workers, epochs that shed 2,750 and 1,520 of 3,000 operators, for 0.6 s. Draining covered that | The join waits up to 3.75 s for the other removed processes | One epoch |
| The join places every operator anew, without locality | Descriptors rose from a mean of 37 to 68, and at most 141. Five rebalances later the mean was 39 | The empty epoch records each operator's cluster | 37, at most 105, before and after; no rebalance |

Wrong guess: that the steps caused the descriptors. With a single join, their mean still rose to 69. The soak at three times the
fault rate was not repeated for this entry.

## Audit of 85ae69d to 2ed9af0

By a model that did not write the system. No result was wrong. The first flow control lost coverage that the release kept:

| Case, from one producer to one worker | 85ae69d | Before the fix | Fixed by |
|---|---|---|---|
| The round trip rises from 20 to 50 ms, at 2 million readings/s (modelled link) | 100% | 43%, permanently | 5946f47 |
| One reset before a seal, at 60 ms (modelled) | 100% | 70%, permanently | 5946f47 |
| 60 ms of jitter (modelled) | 100% | 76% | 5946f47 |
| The caller blocks its loop after the first window, at 60 ms (real processes) | 100% | 53% | 5946f47 |
| 64 Mbit/s of readings on a 30 Mbit/s link (modelled) | No empty window of 19 | 6 empty | af2ff59 |

An overload also postponed the rebalance without a bound, so a returned cluster stayed empty (fixed by e425d4b).

These checks found no defect:

- 3,499 random windows on joined cores were exact, with several metrics, user-defined leaves, standbys, redundant producers,
  updates between prefix and seal, resets and clock steps. 66 lost coverage, all of them in runs with clock steps.
- Four runs mixed 85ae69d and f888207 on 60 workers with TLS, at 2 million readings/s: alternating hosts, old workers under new
  placers and clients, the reverse, and a rolling upgrade. Their 304 windows had no violation and lost nothing.

## Promise checks of 2ed9af0 to 1b26871

Every run is listed. They ran on VMs, of 8 cores unless stated. **No result was wrong, but promise 5's limit was exceeded.**
The runs marked † had no bytecode cache by mistake, so a placer's imports took 2.9 s instead of 1.0 s. The runs listed under
1b26871 used f925f7d with that commit's two changes. The last two columns are the longest times to a commit.

| Run | Commit | Faults | Results | Outcome | From detection | From injection |
|---|---|---|---|---|---|---|
| `simulate`, 100,000 schedules | 2ed9af0 | 358,188 | 849,485 | Passed | | |
| 1,200 workers on 68 VMs † | 2ed9af0 | 38 | 3,918 | Passed | 0.3 s | Over 7 s |
| `fault_campaign --runs 12 --jobs 3` † | 2ed9af0 | 649 | 7,167 | **Seeds 3, 5, 7, 9 late** | 8.7 s | 15.0 s |
| The same, as a control † | 85ae69d | 649 | 6,890 | **Seeds 5, 7 late** | 7.4 s | 14.9 s |
| The same | f925f7d | 649 | 7,172 | **Seed 9 late** | 3.7 s | 10.6 s |
| The same | 1b26871 | 651 | 7,107 | **Seed 9 late** | **10.3 s** | 13.7 s |
| `soak --seed 3` † | 2ed9af0 | 150 | 10,890 | Passed | 0.3 s | 0.7 s |
| Seed 41 † | 2ed9af0 | 149 | 10,860 | **Memory of 7 workers** | 0.6 s | 0.8 s |
| Seed 42 † | 2ed9af0 | 149 | 10,770 | **Memory of 2 workers** | 3.0 s | 0.3 s |
| Seed 73 † | 2ed9af0 | 150 | 10,722 | **Descriptors of 6 workers** | 0.4 s | 0.6 s |
| `soak --seed 3` | 1b26871 | 150 | 10,860 | Passed | 0.2 s | 0.6 s |
| Seed 41 | 1b26871 | 149 | 10,860 | **Descriptors of 1 worker** | 0.5 s | 0.6 s |
| Seed 42 | 1b26871 | 149 | 10,776 | Passed; **fails the original etcd rule** | 3.0 s | 0.3 s |
| Seed 73 | 1b26871 | 150 | 10,722 | Passed | 0.4 s | 0.7 s |

### Campaign seed 9

In the run that was traced, the placers lose their majority three times within 12 s of a domain's pause. A restart takes 1 s for
the imports, 1 to 5.5 s in the state `waiting`, and etcd's start, and the next crash comes first. The checker adds these periods up.
In six more runs each, the seed failed twice at 85ae69d (once 10.3 s from the detection) and twice at 1b26871. The defect is old,
and not fixed.

### The suite on two cores

At 2ed9af0 †, split over five 2-core VMs, 1,547 tests passed and two failed. The VMs lacked the tools for `test_browser.py`,
`test_alerts.py` and `deployment/test_directory.py`, which did not run. `crash_without_placers` took 10.4 s, and passed with a
bytecode cache. `full_size_solve` usually fails on these VMs, because etcd's requests time out during the solve.

| `full_size_solve` on 2 cores | Passed | Median detection to commit | Worst | Runs without that commit |
|---|---|---|---|---|
| Alternating on 4 VMs: f925f7d with `GOGC=10` | 1 of 16 | 2.3 s | 16.4 s | 1 |
| With `GOGC=25` | 1 of 16 | 0.6 s | 6.5 s | 2 |
| Alternating on 4 VMs: 85ae69d | 6 of 20 | 0.6 s | 3.0 s | 0 |
| f925f7d with `GOGC=25` | 5 of 20 | 1.6 s | 10.2 s | 0 |
| With `GOGC=10`, in the last rounds | 2 of 6 | 0.5 s | 11.6 s | 0 |
| In random order on 15 VMs: 85ae69d | 8 of 36 | 1.5 s | 9.5 s | 0 |
| ed0e1f1 | 11 of 39 | 0.4 s | 8.2 s | 1 |
| 1b26871 | 14 of 38 | 0.5 s | 8.0 s | 0 |

`GOGC=10` exceeded 10 s in 4 of 22 runs, and 25 in 1 of 169, so 25 was restored. The second series suggested a regression, which
the larger third did not confirm. [cpu-starvation.md](cpu-starvation.md) has the causes and the fix.

### The VM run

600 windows at 2,037,000 readings/s, with round trips of 20 to 60 ms, had 129 epochs and a median latency of 136 ms. They lost
2.87 coverage-seconds. 32 faults were drawn at random. Four more were aimed at the root's domain, and two disk faults were added.

| Fault | Count | LCS | From injection |
|---|---|---|---|
| The root's domain: 3 pauses, 2 power losses, 1 partition, 3 one-way partitions | 9 | 0 in seven, 0.0004, 0.014 | At most 1.0 s |
| Another domain; 4 of them had no operators | 15 | 0 | At most 1.2 s |
| A domain's power loss, 7 s after all placers restarted | 1 | 0.48 | 4.7 s |
| A domain's partition, 3.6 s after all placers restarted | 1 | 1.60 | Not repaired in its 7 s |
| Partition of two domains with the root | 1 | 0.75 | 0.8 s |
| 6 clock steps, 3 power losses of all placers, slow disks, a full disk | 11 | 0.03 in all | |

### The soak's workers

- **Memory.** Workers stepped from 44 to 54 MB. The first guess, that they had received a classifier, was wrong: none had ever
  run one. `np.isin` imported `numpy.ma` during a replay, which takes 8.3 MB and 71 ms without a bytecode cache, and 2.3 MB and
  19 ms with one. 1b26871 avoids the import. Its soaks also had the cache, so they do not show the gain of that change alone.
- **Descriptors.** The excesses last one to three samples, and the medians are flat. The sockets are established links: 15 to 30
  more to other workers, and about 30 from clients on one worker. In seed 41 the worker had received a classifier 3 s earlier, and
  had 37, 99 and 29 descriptors in consecutive samples. The limit is unchanged, so these runs count as failed.
- **etcd.** All eight runs met the [new rule](test-review.md). One exceeded the original, with sampled peaks of 61, 67 and 79 MB.
  The medians still rise by 2 to 6 MB in the last third, so none of these runs shows a plateau.

## Audit of b6b0d7d to e846a4a

By a model that did not write the system. The store's cases used real etcd and default settings. In each, an acknowledged write is
on three of five members, and at least one of those has a block-level rollback. b6b0d7d has none of the first seven defects.

| Defect | At | Evidence | Fixed by |
|---|---|---|---|
| The wait expires while members with the write are still loading | 56ded35 | Write lost, with loads of 5 and 7 s | 3b9ab23 |
| A member with a copied disk is silent while it loads | 56ded35 | Write lost | 3b9ab23 |
| A cut-off member keeps the previous outage's wait | 56ded35 | Write lost | 3b9ab23 |
| A member that crashes while loading uses up the wait | 56ded35 | Write lost | 3b9ab23 |
| SIGTERM is ignored between the placer's two event loops | 56ded35 | During a compilation, and once with a warm cache | 3b9ab23 |
| Restarted placers adopt the vote of one cut-off placer | 56ded35 | 14 false repairs in 56 restarts with 120 workers; then none in 70 | 3b9ab23 |
| A starting member that stalls for 1 s is replaced, so four run | c84ba88 | Write lost in 3 of 3 runs | 09f1154 |
| The same with a stall above 2 s | b6b0d7d | Write lost in 2 of 2 runs | **Not fixed**; a documented limit |
| A draining group that loses leaves replaces its partial with a smaller one | b6b0d7d | 12 windows in 8 rebalances, 7 at ad809ae; then none in 16 | 4cef420 |

These checks found no defect:

- `store_faults` with seeds 501 to 504 at 81e0220, and 505 at e846a4a: 1,718 member faults and 9,329 writes. It has no loading phase.
- Cold starts with two placers in a crash loop or an empty Numba cache, and 900 cancellations of `begin_wait` at random times.
- 222 subscriptions that one client opened and closed at random during 7 failovers matched another client's results.
- Mixed runs with b6b0d7d, at 2 million readings/s: 6 at 354024b, 2 at e9de583, 8 at ad809ae and 4 at e846a4a. They include
  rolling upgrades and pipeline updates. Only the 6 with cold starts lost coverage, with repairs within 7.6 s.

uvloop sometimes logs `Fatal error on SSL protocol` for a connection that is already closed. No result was affected.

## Promise checks of 3b9ab23 to e846a4a

Every run of the independent check is listed. They ran on 8-core VMs with a bytecode cache, and the 68 VMs had 4 cores. **No result
was wrong.** The soaks and the VM run were not repeated after ad809ae. The last two columns are the longest times to a commit.

| Run | Commit | Faults | Results | Outcome | From detection | From injection |
|---|---|---|---|---|---|---|
| `simulate`, 22,841 schedules from seed 700,000 | 3b9ab23 | 81,990 | 194,797 | Passed | | |
| 100,000 schedules | ad809ae | 358,188 | 831,909 | Passed | | |
| 26,631 schedules | 4cef420 | 95,342 | 221,459 | Passed | | |
| 100,000 schedules | e846a4a | 358,188 | 831,909 | Passed | | |
| `fault_campaign --runs 12 --jobs 3`, seeds 900 to 923 | e9de583 | 1,303 | 15,886 | Passed | 4.3 s | 6.7 s |
| Seeds 1 to 12 | ad809ae | 651 | 7,097 | Passed | 5.7 s | 7.2 s |
| Seeds 1000 to 1023 | ad809ae | 1,297 | 15,115 | **Seed 1008: coverage not restored** | 4.9 s | 5.4 s |
| Seeds 1 to 12 | 4cef420 | 650 | 7,279 | **Seed 9 late** | 3.9 s | **11.4 s** |
| Seeds 1000 to 1011 | 4cef420 | 652 | 7,492 | Passed | 3.6 s | 6.6 s |
| Seeds 1 to 12 | e846a4a | 650 | 7,222 | Passed | 4.1 s | 7.7 s |
| Seeds 1000 to 1023 | e846a4a | 1,297 | 14,971 | Passed | 3.5 s | 7.7 s |
| `soak --seed 3` | ad809ae | 150 | 10,848 | Passed | 0.2 s | 0.6 s |
| Seed 41 | ad809ae | 149 | 10,860 | Passed | 0.5 s | 0.8 s |
| Seed 42 | ad809ae | 149 | 10,782 | Passed | 3.0 s | 0.6 s |
| Seed 73 | ad809ae | 150 | 10,751 | Passed; **2 workers fail the original descriptor rule** | 0.6 s | 0.7 s |
| Seed 1041 | ad809ae | 150 | 10,813 | Passed | 0.3 s | 3.7 s |
| Seed 1042 | ad809ae | 150 | 10,854 | **Peak memory of one etcd member**; also fails both original rules | 0.5 s | 0.5 s |
| 1,200 workers on 68 VMs | ad809ae | 66 | 7,626 | **`fleet merge` reports one late repair**; none with the faults recorded | 8.4 s | 8.8 s |

- **Seed 1008** lost 0.005 of one final window, at a rebalance 0.14 s before its release. The first guess was late sources, but 14
  drains at such phases lost nothing. The cause that was then reproduced is the draining group above.
- **Seed 9** is still not reliable. On that busy VM a placer took 3.2 s to load, three periods with a majority added up, and 1.4 s
  passed from the store's quorum to the commit. Nothing in e846a4a addresses that, so its pass there shows no fix.
- **Seed 1042:** the member's peaks were 57.9, 62.0 and 73.0 MB, against a limit of 72.2 MB. In all six soaks, etcd's median still
  rose by 2 to 5 MB in the last third.

### The VM run

1,200 windows at 2,038,000 readings/s, with round trips of 20 to 60 ms, had 216 epochs and a median latency of 125 ms. They lost
28.0 coverage-seconds, 23.2 of them in ten cases that combined a domain's fault, held for at least 18 s, with a power loss of placers.
Times are from the start of the injector's call, which takes about 0.5 s, to the epoch's arrival at the subscriber.

| Placers without power for 4 to 5 s | The domain's fault | From the fault | From the restart, if later | LCS |
|---|---|---|---|---|
| All | Partition, 0.5 s before | 11.9 s | 7.4 s | 4.20 |
| All | Power loss, 0.5 s before; repaired in time | 0.4 s | | 0 |
| All | Power loss, 0.5 s after | 10.3 s | 6.8 s | 1.31 |
| All | Partition, 2 s after | 9.8 s | 7.8 s | 1.59 |
| All | Power loss with the root, 1.5 s after the restart | 7.0 s | | 6.00 |
| All | Inbound partition, 2.4 s after the restart | 5.7 s | | 0.87 |
| All | Partition, 3.6 s after the restart | 4.6 s | | 0.67 |
| Three | Partition with the root and a fourth placer, 3 s after | 8.0 s | 6.0 s | 7.00 |
| Three | Power loss with a fourth placer, 2 s after the restart | 4.2 s | | 0.63 |
| Three, of which one returns | Partition, 3 s after | 8.8 s | 6.8 s | 0.90 |

`fleet merge` reports the first case as 11.5 s from the detection and exits 1, because it cannot see that no placer ran for part of
that time. The history was therefore checked again with the injector's log added as `FaultApplied` records, each outage of the placers
at its shortest possible length. The times in the table of runs are from that check.

42 further faults were drawn at random, and the last four were added because the draw had none of their kinds.

| Fault | Count | LCS | From the fault |
|---|---|---|---|
| One domain's partition, power loss or pause; 7 had the root, and 3 no operators | 30 | 0 | At most 1.4 s |
| Partition of the root's domain, 3.9 s after another domain's heal | 1 | **3.77** | 4.9 s |
| Pause of both leaders' domain, 2.6 s after another domain's heal | 1 | **0.52** | 2.6 s |
| 8 clock steps, 2 power losses of all placers | 10 | 0 | |
| Partition of two domains with the root | 1 | 0.57 | 0.7 s |
| An outbound partition; slow disks on all placers; a partition during those | 3 | 0 | At most 1.1 s |

The two slow repairs are **unexplained**, and later power losses erased their logs. Both were detected within 0.4 s. In the first,
two placers reported not ready and the leader changed. In the second, a join was committed first. The guess was that the healed etcd
member was still in TCP's retransmission backoff. The store alone, on five VMs with the same delays, did not confirm it: in four such
sequences no commit took over 0.25 s.

## Runs after the independent check

These were run by the author of the last changes.

| Run | Commit | Faults | Results | Outcome | From detection | From injection |
|---|---|---|---|---|---|---|
| `soak --seed 45` | e846a4a | 150 | 10,854 | Passed, also under the original rules | 0.3 s | 0.4 s |
| `soak --seed 41 --minutes 24 --mean-interval 2` | e846a4a | 707 | 8,862 | The same | 1.8 s | 4.9 s |
| `simulate`, 100,000 schedules | a3d7037 | 358,188 | 831,971 | Passed | | |
| `fault_campaign`, seeds 1 to 12 | a3d7037 | 650 | 7,316 | Passed | 3.7 s | 7.9 s |
| Seeds 123 to 125 | a3d7037 | 163 | 2,018 | Passed | 0.5 s | 1.1 s |

Two soaks of 4cef420 were stopped after 7 minutes, to run e846a4a instead.

**`slow_worker` failed once in the suite** at e846a4a, and its log was not kept. 32 repeats passed, but evicted the worker as late as
9.6 s, against 8.7 s at b6b0d7d. An overload report counted for only 0.5 s, so the slow worker stayed in the epoch after it rejoined.
In a3d7037 a report counts for 2 s, and 32 runs evicted it by 8.9 s. That this caused the failure is inferred.

`ride_through domain` with 1,200 workers alternated between b6b0d7d and e846a4a, with seeds 611 to 613. All 18 faults had LCS 0, and
the median (worst) recovery times were 0.26 (0.41) and 0.26 (0.36) s. In an earlier series against c84ba88, two of three pairs ran on
a heavily contended host, where b6b0d7d lost 2.7 coverage-seconds and c84ba88 1.0.
