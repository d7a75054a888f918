# The array data plane

A worker's frame cost 330 µs of Python, and the fast workload gave no result at full size. So the hot path was rewritten, first as cores
that nothing imported, and then switched on in one step. The per-object path is deleted.

| Part | Modules |
|---|---|
| Waits | `model/window_schedule.py` |
| Formats | `operators/table_format.py`, `transport/messages/table_frames.py`, `model/fused_graph.py` |
| Producer | `client/producer/` |
| Worker | `worker/dataflow/tables/`; `worker/dataflow/hosted.py` for the other operator kinds |
| Subscriber, and the hand-off to other operator kinds | `client/subscriber/record_decoding.py` |
| Acknowledgements | `transport/delivery/` |

The property tests compare random DAGs, placements, failures and orders of arrival with a naive computation. They also
passed for 2,350 and 460 further seeds, with Numba's bounds checks on. Of five mutations of the cores, two survived at first:
the owner check within a frame, and an absent group with several members. The tests now catch all five.

## The worker in the product

One run each, with `python -m benchmarks.main_job` and its tracing, 60 workers without TLS, on 32 cores that other work kept at a load average of about 45.
Every result was checked.

| Run | Result | Target |
|---|---|---|
| `fast --aggregates-only` | 0.90 cores, median 10.3 ms. The prototype just before: 0.21 cores, 4.3 ms. | 3 times, then 2: **missed** for CPU time (4.3), and 2.4 for latency |
| `20ms`, 12 s | Nothing lost; median 17 ms, slowest 1% 29 ms; 7.4 cores | 99.9% |
| `reference`, a crash 50 ms before a window's end | Recovery 108 ms: agreed at 20, epoch sent at 62, activated at 82 | 86 ms: **missed** |
| The same with a pause | 135 ms | 200 ms |

**Wake-ups.** A hook around the driver charged each wake-up's CPU time to the messages that caused it. For 60 workers and aggregates only,
on 4 cores of a busy machine, the workers took 1.08 cores and the prototype 0.21. `perf` put 62% in the interpreter, 22% in the kernel and
under 3% in numpy and the Numba kernels. Even a wake-up that does nothing took 150 µs, because its caches are cold.

| Cause | Wake-ups per second | Share |
|---|---|---|
| Relay reports, their acknowledgements, and heartbeat timers | 2,100 | 31% |
| Data frames, half of them with a request for an acknowledgement | 2,100 | 58% |
| Acknowledgements | 590 | 9% |

With 1,200 workers, TLS and classifiers, on the same busy machine, the first ten seconds took 10.9 cores: about 5.3 for data frames, 1.1 for heartbeats,
1.0 for the relays' probes, 0.5 for spare links that were still opening, and 0.4 for acknowledgements. A wake-up that turns rows into a record took 360 µs,
and one that only sends a heartbeat 283.

So the tables are not the cost. A frame that completes nothing now runs no emission, expiry waits for the maintenance tick, and a worker
without other kinds never enters their host. That landed together with a leaner driver, so it has no figure of its own.

**Flush waves.** The first version flushed a changed group after a delay that doubled from 21 ms. Each level's flushes were changes for the next,
so they multiplied. On one machine all inputs arrive together, and nothing showed. On 70 VMs, whose producers' clocks differed by 28 ms and of
which a few were 100 ms late, the root cluster's workers received 25 to 62 frames per window and sent 9 to 29. That cluster saturated, and
coverage was 45% without a fault. Flush times are now fixed offsets from the window's end that grow toward the outputs, so one level's flush
arrives before the next level's. In a test with six levels and inputs spread over 165 ms, no edge has more than 3 records.
The price: with a slack under 400 ms, a subscriber with `min_coverage` below 1 gets a result that lacks an *owned* source only
after half of the slack. A source without an owner counts as reported from the start, and delays no such result.

**Owners need the same rule.** Devices seal a window over 33 ms, and a gateway sent what had sealed every 4 ms. With C37.118 at full size that was 9,963
frames per window, 40 worker cores and 20% coverage. An owner now holds its rows while others of its sources are one window behind (`client/producer/batching.py`).
In a test with 96 workers that takes 383 frames to 96, and with 480 real workers each gateway sent once per window and nothing was lost. **That is not enough.**
Concentrators are grouped by frame rate and shards are dealt by load, so each gateway reached all 327 leaf workers. By calculation that leaves 5,600 frames at full
size, and one run on a machine that was 99% busy still collapsed, with 7,025. Consecutive shards should get the same owners; that is not built.

**Classifiers.** The root's worker also had all five, and took 12 ms in one wake-up before the root's record left. Most of it was compression
of their inputs for the standbys, with the previous message as a dictionary. Flushes no longer repeat source means often, so that was replaced:

| 13,900 source means, 222 KB | Bytes, noise; small integers | Compress, µs | Expand, µs |
|---|---|---|---|
| Zstandard 3 with a dictionary | 131,751; 70,528 | 1,909 | 200 |
| Zstandard 1 | 128,776; 63,923 | 441 | 162 |
| **Zstandard 1 by byte column** | 88,420; 37,782 | 177 | 91 |

With 16 metrics that is not enough. The classifiers' VM was 80% busy and sent 611 Mbit/s, and they covered 66 to 82%. Each level carries 1.4 MB of means per
window, and the standbys get 2.3 MB. In memory the five classifiers and their standbys take 78 ms per window, of which over half is their own logic.

The other operators also yield one iteration of the event loop to the tables' records, and encode about 20,000 sources per iteration.

**Users' operators.** `python -m benchmarks.operators.operator_overhead`, once on 4 busy cores: 0.97 ms of overhead per detector and window, of which 0.66 in the
workers. The earlier 1.8 ms is from another run. In memory, with a standby and a trivial method, a leaf of 15 sources takes about 0.55 ms per window in all. Over half is the replica
and its runner, and a quarter the decoding of its input, which happens three times. Locating raw readings by row index gained nothing measurable.

**Activation** takes 0.9 ms for one of 1,200 workers and 2.5 ms for one of 60, with warm caches. It was 1.0 and 3.2 before the compiler iterated over groups
instead of operators. A third is `fuse_operators`, which every worker runs on the whole graph. A local version would be a second implementation that must
agree with the first, for a gain of 0.3 ms; it is not built. Fewer, fuller workers are not built either: a worker may exceed its declared share by only one operator.

**Long deadlines.** A state was first counted at its largest size. The root's is 640 KB, so by calculation an hour of 1 s windows passed the limit, and the eviction
of the *latest* windows would have lost every new one. A state now counts by what has been written, and the windows furthest from the present go first.
`compute_replay_delay` paces the recomputation of old windows, because a consumer receives the sum of its inputs' rates.

**Draining.** A draining table runs whole, which costs microseconds. Only the other operators are limited by capacity. Each epoch holds its own copy of the
source means, which the old path shared.

**The simulator** with `--fast` found only that a producer kept reporting to an undeployed pipeline; 471 further schedules passed. Later timeouts remove workers that stall for
about a second, so coverage stays reduced for seconds after such an overload; that is [H140](bugs/H140-overload-removes-workers.md). The switch changed every seed's events, and so found
[W140](bugs/W140-restore-reinstates-owners.md).

## The cores before the switch

These benchmarks are deleted; commit 88dc907 has them. `benchmarks.main_job.array_data_plane` ran the fast workload's aggregates on 60 workers and 4 producers, and
checked every result. All processes shared **3 cores** of a 32-core VM at a load average of 20 to 70. So latency is mostly
the wait for a core, and CPU times vary by about 20% between runs. The socket runs use `TcpNetwork` with its handshake,
but have no placers, heartbeats or alternate routes. The old path's runs have all three.

| 100/250 ms | Workers' cores | µs per frame | Median latency, ms | On-time coverage |
|---|---|---|---|---|
| Prototype, 5 alternating runs | 0.16 to 0.20 | | 8 to 11 | 100% |
| These cores on sockets, in the same runs | 0.43 to 0.49 | 139 to 161 | 20 to 25 | 100% |
| These cores in memory | 0.04 to 0.05 | 12 to 16 | | 100% |
| With TLS | 0.60 | 195 | 29 | 100% |
| With the classifiers' inputs, without the classifiers | 0.54 | | 26 | 100% |
| Old path; its load reached only 0.6 million readings/s | 2.31, saturated | | 345 | 0% |

That is **2.2 to 3.0 times the prototype's CPU time, and 2.0 to 2.8 times its latency.** The aim of 2 is missed.

| Other runs, one each | Result |
|---|---|
| 1 s windows, at a load average of 60 | 62 ms of the workers' CPU time per window and a latency of 30 ms. The old path: 668 ms and 129 ms. The prototype: 15 ms and 10 ms, so the ratio is 4 with caches this cold. |
| 20/100 ms, 1 producer | 100% on time; median 16 ms, slowest 1% 23 ms; 1.4 worker cores |
| 20/100 ms, 4 producers | The 3 cores saturate: 10% on time, median 120 ms |
| All workers and producers stopped for 0.6 s | 5 windows late or missing, of which 3 or 4 were due during the stop; the others complete |
| 1,200 workers, 8 producers, 1 s windows | 100% on time, median 222 ms; 571 ms of CPU time per window, or 250 µs per frame; 12.5 GB (PSS). At 100 ms that would be 5.7 cores, by calculation. Two earlier runs lost 0.1 and 6% of the coverage: the benchmark then neither reconnected a link that failed during the start, nor corrected a clock offset that was misread then. |

**Where a worker's time goes.** With timers around the calls, a window took 58 ms in all workers: 5 in the kernels, 16 in
the core's Python, and 37 in the transport, the event loop and the operating system. The core alone takes 4 to 5 ms in
memory, so the rest of its 21 is cold caches and the timers themselves. What remains is the number of frames and wake-ups.

| Change, alone | Workers' CPU time |
|---|---|
| One acknowledgement per interval instead of one per frame | −14% |
| No flush timer at all (not adopted; a bound on what a cheaper timer gains) | −5% |
| A link that calls the node directly, without the clock wrapper and the deferred `advance` (not adopted) | −4 to −10% |
| Forking from a parent without the solver's heap | Within the noise |

### Producer

`python -m benchmarks.main_job.array_data_plane.ingestion`, for 10,000 sources and 60 workers. The old path took 52 to 79
ns per reading in an earlier measurement. One pass over the arrays takes 1 to 4 ns here, so "3 times one pass" is missed.

| Input | On arrival, ns per reading | Window's end, ns per source | Both, ns per reading | One pass |
|---|---|---|---|---|
| reference | 8.6 | 55.8 | 9.7 | 1.3 |
| fast | 9.9 | 49.8 | 19.8 | 1.1 |
| fast, rounded intervals | 11.1 | 44.6 | 18.6 | 1.0 |
| by source | 8.8 | 52.8 | 9.9 | 3.8 |
| jitter | 15.2 | 63.4 | 16.4 | 1.6 |
| shuffled | 156.8 | 118.9 | 159.2 | 2.9 |
| few sources | 8.0 | 2023.1 | 8.4 | 1.1 |
| a million slow sources | 73.4 | 33.9 | 412.3 | 11.4 |

"Reference" has 50 readings per source and window, and "fast" 5 or 6. A tenth of the million slow sources have a reading
in each window, which takes 41 ms of one core.

With the fast workload's mixed frame rates, a reading costs 15 to 19 ns on arrival. A producer then seals a window in 0.25
to 0.35 ms and routes it in 0.23 to 0.28. With 1 s windows those rates cost 23 to 28 ns: a rounded interval such as
1/60 s ends a run every few readings, and the list outgrows its first block.

| How duplicates are detected | Jitter, ns per reading | Shuffled |
|---|---|---|
| Runs in linked nodes; the first disorder expands them into a search tree | 172 | 818 |
| **Runs in one word each, in a contiguous list; a hash set only for timestamps out of order** | 25 | 227 |

The nodes' free list scattered them, so every step missed the cache. The same happened to the lists' first blocks. Leaving
that block with its pooled cell took the fast workload from 27 to 15 ns. Prefetching the cells gained nothing there.

Moments do not depend on the order of arrival, so a broken order needs timestamps only. Values are kept only for
user-defined leaves. Shuffled input remains slow: it takes a binary search and a hash probe, and its sets grow by rehashing.

### Numba or numpy

`python -m experiments.numpy_table_kernels`. The numpy version omits entries, angles, means and replicas.

| Rows in a frame | Numba, µs | numpy, µs |
|---|---|---|
| 40, as at 1,200 workers | 3.6 | 59 |
| 240 | 11 | 72 |
| 10,000 | 372 | 713 |

| Memory | Cost of Numba and the three kernels |
|---|---|
| A worker that loads them with `load_from_cache` | 27 MB anonymous, 97 MB resident, 0.1 s |
| The same with Numba's own loading | 47 MB anonymous, 121 MB resident, 0.5 s |
| A child of a fork server that has loaded them | 0.2 MB dirtied by the calls |

**Numba.** numpy would add over 50 µs to each frame. A real machine runs one worker, and the testbed's 1,200 share the code.

### The classifier

For 13,900 sources, the hand-off took 348 µs and decoding 1,210, against 3,350 in the classifier, which scored each window up to three times.
[classifier.md](classifier.md) has the change. Decoding now sorts only inputs that are out of order.

## Decisions

**A record lists exceptions, not coverage.** The prototype sends a bitmap range, which is 5 KB at the root and would be 500
KB for 4 million sources. Both ends know a group's sources from the epoch, so a record names only runs of missing sources,
with their reasons, and absent input groups. A complete record has 104 bytes for one metric. The cost is that every process
must derive the same groups: `fuse_operators` does so with numpy, and a worker activates an epoch in 0.5 ms.

**State has a static layout.** Each input has room for its largest valid record, so a peer cannot make a state grow, and the
kernels never allocate. A complete window touches little of it.

**Only tabular operators are in the tables:** aggregates with nothing but aggregates upstream, and the input side of every
leaf. Other operators get the existing `Partial`, so payloads and provenance need no array format.

**A frame per destination and loop iteration.** Holding a frame until all of its destination's records are ready would let
one silent pipeline delay the others, so records share a frame only if they are ready together. The fast workload needs
about 305 frames at 60 workers, and 2,300 at 1,200.

**No silence timer.** An owner reports its empty sources, and the subscriber derives the rest: an unreported source is
`cut_off` if it has an owner, and `silent` otherwise. An unowned source is never final, because its claim may be in flight.
So a source that has never sent still delays a result with `min_coverage=1` until the release.

**A worker clamps the moments that it emits.** Otherwise one sender's huge values would overflow in an honest worker, whose
receiver would then refuse a frame that carries other pipelines too.

**Overload.** A due frame is dropped before its kernel, and a producer emits no due window. Workers know no source values,
so they rank by epoch and deadline; a producer sends its most valuable frame first. The first saturated run left the
subscriber 16 s behind, probably from decoding superseded incomplete records, which `LatestFrames` now skips. A late worker reads its backlog in one
iteration, at about 12 µs a frame, and emits once. Ranking a worker's outputs by value is not built; its other operators yield to its tables.

## What `WindowSchedule` replaces

The slack is the time until the release, less `hop_count + 1` one-way trips. The values are for 5 hops and 20 ms round trips.

| Value | 1 s / 1 s | 100/250 ms | 20/100 ms | Replaces |
|---|---|---|---|---|
| `release_delay` | 900 | 225 | 90 | `CompiledGraph.get_release_time`, with the same value |
| `get_report_time` | 420 | 83 | 15 | `SILENCE_SHARE`, the leaves' half deadline, `MAX_SILENCE_DELAY_SHARE`, the producer's `MAINTENANCE_INTERVAL` for expiry |
| `short_wait` | 100 | 41 | 8 | `DEFAULT_ALLOWED_LATENESS_MS`, `HEARTBEAT_INTERVAL`, `Epoch.report_interval`'s minimum, `FORWARDING_DELAY_SHARE`, `FAILURE_NOTICE_SHARE`, `KEEPALIVE_INTERVAL` |
| `list_flush_offsets`: a leaf's first; an output's last | 70; 848 | 102; 207 | 27; 79 | `MAX_EMIT_INTERVAL`, `DEADLINE_SHARE_FOR_WAITING`, `ACTIVATION_SHARE_FOR_WAITING`, `DRAINING_DELAY_SHARE` |
| `batching_delay` | 10 | 4 | 1 | `SEAL_INTERVAL`, `FUTURE_CHECK_INTERVAL`, `CLAIM_INTERVAL`, the router's `RETRY_INTERVAL` |
| `drain_period` | 2,000 | 350 | 120 | `ACTIVATION_PERIOD`, and the subscription's expiry of publishers |

All are in ms. The replicas' keepalive, takeover, forwarding delay and failure notice are shares of `short_wait` and of the slack.

## Later features

The two epochs of a commit are in [standby-data-plane.md](standby-data-plane.md). A held source needs a row flag and an
entry kind, and both have free values. A mergeable analytic needs a further section of a record, beside the source means.

## Detailed rules at 5b4ba9f

The manual stated these until it was reduced to what a user can rely on.

### Data plane

A frame is one call of a Numba kernel over fixed-width rows, for all of a worker's aggregates.

| Unit | From and to | Contents |
|---|---|---|
| Row | Owner to leaf | One complete source-window: 56 bytes, and 48 more for each further metric |
| Record | Worker to worker or subscriber | One group of aggregates in one epoch and window: 104 bytes, and 64 more for each further metric. It lists only the sources that it lacks. |
| Partial | The same | The output of a classifier, of a user's kind, or of an aggregate downstream of them, with a bitmap of its sources |

**Rows**

- A producer reduces readings as they arrive. It holds a row until its epoch names it as the source's owner, and keeps it
  until the deadline for replays.
- An owner holds sealed rows while others of its sources have yet to seal that window, so that each worker gets one frame. The hold ends at
  the next flush, and after at most 0.3 ms for each of its workers.
- A leaf accepts a source only from an owner in the worker's latest epoch, or from a producer that has a later epoch. The **first complete
  copy** counts, at once. An incomplete copy never displaces or delays a complete one, and copies are never combined.
- An owner also reports the sources that have no row. A missing source delays no result once all of its replicas, at least two for a
  `redundant` sender, have reported it. An unreported source is `cut_off` if it has an owner, and otherwise `silent`.
  An owner with over 0.8 workers per millisecond of a window does not report the sources that it sheds, since that would double its frames.
- Raw readings go only to user-defined leaves, and source means only toward classifiers.

**Tables**

- A worker compiles its share of an epoch into one table for all pipelines of equal window, deadline and metrics' layout.
- Aggregates on one worker are **fused** into one record, unless an output, another kind or a second consumer observes them.
- Each (epoch, window) is an independent computation. A record or partial counts only from the incarnation that its epoch names, and
  replaces the previous one.
- A group emits when all of its inputs have reported, and when all are final. Any other change waits for a **flush**. Flushes form waves
  at fixed times from the leaves to the outputs, so late inputs do not multiply frames: two waves in the second half of the slack, and
  with a slack of 400 ms three more, 50, 150 and 300 ms after the window's end.

**Both epochs of a commit**

- A worker's table holds its operators of the primary and of the standby epoch. An operator with the same worker and only shared inputs in both
  is computed once, and its record goes to both consumers. Any other has a copy, which only the standby epoch reads.
- A row goes once to each worker that has one of its leaves, and one frame carries both epochs' records.
- A subscriber listens to both of an output's workers. It delivers the first complete result, or else the better one at the release time.

**Epoch changes**

- A change is make-before-break. Open windows drain in the two previous epochs, while the new epoch recomputes them from the retained
  rows: producers replay to the leaves that moved. The subscriber picks one epoch's result for each window.
- A draining epoch stops waiting for the workers that its successor has removed.
- While one epoch of a draining pair still reaches half of each output's sources, the new commit skips the started windows that are due
  within 15 round trips. Recomputing them would load the outputs' clusters, and arrive too late.
- Classifiers and users' operators drain only as far as the worker's capacity allows.
- Raw readings that a running worker still has are replayed only while the producer's other frames are acknowledged.
- Windows that ended over 1 s ago are recomputed at about 300 a second, newest first, and each within half of its remaining time.
- An epoch that changes only owners or gateways is no such change. It continues the computations of the epoch that placed the
  operators, so nothing drains, is replayed or is recomputed. A result names the subscriber's latest epoch with that placement.

**Overload**

- A worker drops a frame whose window is due before any merge. Current epochs and early deadlines emit first.
- Above 2 GiB of rows and states, it drops draining epochs, and then the windows that are furthest from the present.

**Waits** come from `WindowSchedule`. The *slack* is the time from a window's end to its release, less the measured one-way trip for each
hop. Flushes, the operators' replication and their failure notices take fixed shares of it.
