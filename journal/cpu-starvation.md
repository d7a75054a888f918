# A full-size update on two cores

## Problem

`full_size_solve` runs 5 placers with etcd, 60 workers, 3,000 operators and 200,000 readings/s. It updates the pipeline, crashes a
worker and waits for the rebalance. On VMs with two virtual CPUs it usually failed, and some repairs broke the 10 s promise.
The test, its scenario and its workload are unchanged.

| In random order on the same 15 VMs | Passed | Detection to commit, median (worst) | Runs with a failed placer task | Median latency |
|---|---|---|---|---|
| b6b0d7d | 12 of 45 | 1.23 (10.6) s | 18 | 279 ms |
| e146486 | 44 of 45 | 0.22 (0.78) s | 0 | 198 ms |

e146486 also has changes that are described elsewhere, above all one follower for all of a client's subscriptions.

Every assertion was evaluated separately in 93 runs of b6b0d7d, of which 71 failed:

| Assertion | Runs |
|---|---|
| Coverage lost before the crash, at the start or at the update | 49 |
| No rebalance within the run | 29 |
| The update was not committed within 10 s | 19 |
| Coverage lost after second 19 | 14 |
| A leader change | 13 |
| A step returned an error | 5 |
| Detection to commit above 10 s (at most 11.4 s) | 4 |
| Other workers down than the crashed one | 1 |

## Causes

The first guess was the solver's threads. They run for only one second, and no change to them was needed.
`/proc/PID/task/*/schedstat`, sampled once a second, showed that the cluster saturated both CPUs before any solve.
The table has CPU ms per second, with the run-queue delay summed over threads. The two series did not alternate, and the first had
no bytecode cache.

| | Quietest second, median of 32 runs of b6b0d7d | Of 14 runs of e146486 |
|---|---|---|
| Idle | 55 | 805 |
| 60 workers | 986 (15,000) | 435 (5,600) |
| 5 placers' event loops | 387 (3,900) | 336 (1,600) |
| 5 etcd members | 178 (5,200) | 202 (2,300) |
| Producer | 62 (350) | 58 (150) |

1. **Relay reports.** With one machine per cluster every worker is a relay: 60 relays, 40 times a second, to 5 placers. That is
   12,000 messages and 4,500 worker wake-ups a second, at about 0.2 ms each.
2. **Hedged reads.** A follower loads an update from etcd. A read of 327 KB was sent again after 20 ms, and polled etcd's status
   every 4 ms. Two tasks, `load` and `poll`, read the same four blobs at once. The reads timed out, and a leader repairs nothing
   until it has loaded. This explains the slow repairs that were traced.
3. **Activation near a window's end.** The update changes the source indices, so the producer must fetch the catalog, adopt it
   (40 ms of CPU time) and replay, with a seventh of a CPU. Finding the catalog took up to 1 s, because only the committer has it.
   The previous epoch had the readings, but waited 30% of the remaining time at each hop.
4. **Prepared repairs** took about 1.3 CPU-seconds in the five placers, starting one second after each epoch.
5. **The recorder** stored the pipeline on its subscribers' event loop: 0.1 s of CPU time.

The 32 sampled runs logged 28,554 late Raft heartbeats, 21 leaders that stepped down, and no slow `fdatasync`. etcd warns of that only
above 1 s, and sync times were not measured otherwise. Distributing an update costs all workers together 0.1 to 0.2 CPU-seconds,
and compiling it 0.35.

## Options

The rows of a series ran in random order on the same 16 VMs. VM speeds drifted, so series cannot be compared with each other, and
a difference of two or three runs is noise. *Update* is the highest latency of windows 3 to 11, as a median and 90th percentile in ms.

| Series | Variant | Passed | Worst commit (s) | Update |
|---|---|---|---|---|
| 1, sampled, no bytecode cache | b6b0d7d | 3 of 32 | 14.2 | |
| 2, the same | Reports every 100 ms | 6 of 16 | 6.0 | |
| | An adaptive interval, up to 100 ms | 8 of 16 | 13.7 | |
| 3 | That, and slower hedging of reads and chunks | 11 of 16 | 4.2 | 775, 1,415 |
| | And a catalog miss asks all placers | 11 of 16 | 4.2 | 819, 2,035 |
| | And the recorder's second process | 9 of 16 | 3.0 | 754, no result |
| | And an interval up to 200 ms | 12 of 16 | 2.4 | 815, 1,114 |
| 4, stopped early | That, and one follower per client | 27 of 28 | 1.3 | 491, 801 |
| | And the committer pushes the catalog | 21 of 26 | 2.2 | 419, 921 |
| | And workers at niceness 10 (rejected) | 8 of 23 | 6.0 | 902, 1,191 |
| 5 | The final trigger, longer timeouts and fewer blob reads; 100 ms | 28 of 32 | 6.1 | 486, 837 |
| | 200 ms | 30 of 32 | 2.3 | 507, 788 |
| 6, no push | 100 ms, a backoff between prepared repairs, no resignation among slow peers | 28 of 32 | 2.0 | 599, 922 |
| | And 125 ms, on the heartbeat's timer | 27 of 32 | 0.72 | 480, 1,041 |
| | And `GOMAXPROCS=1` (rejected) | 28 of 32 | 0.60 | 583, 965 |
| 7, update at phase 0.8 | 125 ms, no push | 15 of 16 | 0.75 | 690, 869 |
| | And a draining epoch with another schema does not wait | 13 of 16 | 1.01 | 498, 928 |
| | And the push | 15 of 16 | 0.48 | 569, 799 |
| 8 | b6b0d7d | 10 of 48 | 11.3 | 898, no result |
| | 64c57c6: all accepted changes so far | 44 of 48 | 0.71 | 446, 865 |
| 9 | That, and planned changes early in a window | 48 of 48 | 0.66 | 374, 622 |

The push, the catalog requests, the draining change and the recorder's process have no gain of their own in the pass rate. The push
was removed after series 4 and restored after series 6; its effect on latency has opposite signs in series 4 and 7. They stay because
each removes a wait that a trace or a regression test shows. The blob reads, the longer timeouts and the backoff were not measured
alone. Building an `OutputScope` from the runs took the root's from 4.0 to 1.8 ms.

Lowering the workers' priority caused false removals in 12 of 23 runs. Halving the placers' heartbeat rate saved no measurable CPU
time in three runs, and was dropped. A lower priority for the solver and the compiler was not tried: each placer is its own
scheduler group, so it would not help the workers or the producer.

### The report interval

A fixed 100 ms would slow every detection. The first adaptive rule scaled the interval with the median timer delay from 2.3 ms on. It
also extended the interval 92% of the time on a healthy fleet, 36 workers on 6 cores at 1.2 million readings/s. The rule is now 12
of 32 timers later than 6 ms, and 8 to renew; that fleet never meets it. The simulation's coarse timers did, which delayed the removal
of a cluster with a one-way partition past 0.5 s. Fewer than 32 relays now keep their interval. So do more than 150, whose interval
is already above half of 125 ms.

Placers raise their probe timeout to the share of such relays times 250 ms, and the peer timeout follows it. The cost, from those
constants: a starved fleet detects a pause in about 0.45 s, and a one-way partition in about 1 s. Closed connections count at once.

### The store

Only the compare-and-swap keeps the fast hedging. Other calls are sent again after 0.4 s, or when a poll every 50 ms finds a new
leader. A paused nearest member therefore delays one read by 0.4 s. `benchmarks.store_failover`, three alternating runs of 12 pauses,
had medians of 103, 110 and 112 ms before, and 112, 105 and 122 ms after.

### The phase of a planned change

In runs with the push, by the time of the commit's log entry:

| Seconds into the window | Runs | With a result at or after the release time | Median of the worst latency (ms) |
|---|---|---|---|
| 0.1 to 0.5 | 56 | 0 | 268 to 393 |
| 0.5 to 0.7 | 34 | 1 | 447 to 489 |
| 0.7 to 1.1 | 104 | 17 | 535 to 740 |

While most relays are starved, a planned change or a rebalance now waits for 0.25 to 0.4 s into the window, after its chunks are stored.
That delays it by at most 0.85 s. Repairs and joins never wait.

## What remains

The failure at e146486 lost 7% of the window after the update. In the 14 sampled runs, one lost under 0.1% of a window. Placers and etcd
still take over half a core at rest. Nothing here was measured at 1,200 workers.

## The suite

At e146486, split over VMs with two virtual CPUs, 1,664 tests passed and none failed. The 33 tests that need a browser, Prometheus or
systemd passed on two cores of a larger machine. An earlier pass found the one-way partition above, and a race in the gateway's update
test: it expected a gap between two windows that are adjacent if the update finishes within 200 ms. It now always skips a window.
