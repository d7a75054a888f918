# The array data plane

The cores of a new hot path exist, with tests and a benchmark. **No running path imports them.** The last section lists
the steps that switch them on.

| Part | Modules |
|---|---|
| Waits | `model/window_schedule.py` |
| Formats | `operators/table_format.py`, `transport/messages/table_frames.py`, `model/fused_graph.py` |
| Producer | `client/producer/tables/` |
| Worker | `worker/dataflow/tables/` |
| Subscriber, and the hand-off to other operator kinds | `client/subscriber/record_decoding.py` |
| Acknowledgements | `transport/delivery/cumulative.py` |

The property tests compare random DAGs, placements, failures and orders of arrival with a naive computation. They also
passed for 2,350 and 460 further seeds, with Numba's bounds checks on. Of five mutations of the cores, two survived at first:
the owner check within a frame, and an absent group with several members. The tests now catch all five.

## Measurements

`python -m benchmarks.main_job.array_data_plane` runs the fast workload's aggregates on 60 workers and 4 producers, and
checks every result. All processes shared **3 cores** of a 32-core VM at a load average of 20 to 70. So latency is mostly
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

`python -m benchmarks.main_job.array_data_plane.classifier_costs`, for 13,900 sources, in µs per window. At a load average
of 38 the total is about three times the 1.8 ms that was measured earlier, so read it as shares.

| Step | Committed at once | Committed 2 windows later, as at 100/250 ms |
|---|---|---|
| Unite the inputs, compute their key, encode them | 348 | 318 |
| Decode, once to evaluate and once to commit | 1,210 | 1,091 |
| Evaluate | 1,421 | 2,792 |
| Commit | 1,926 | 1,760 |

The time is in the classifier, not in the hand-off. With a deadline above the window it builds `ScoredWindow` three times
for each window: to score it, to learn it on the lookahead branch, and to learn it again at the commit. In a profile those
take about 45% of the classifier's time, and looking up each source's row (`_find_rows`, 4 times per window) about 24%. The
inputs' sources rarely change, so the order can be cached, and a commit can adopt a branch that is not stale. Both are built:
see [classifier.md](classifier.md#one-score-for-each-window).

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

**Cumulative acknowledgements need no field.** A link is ordered, so the existing request confirms all earlier frames. The
price is that a cut link can go unnoticed for `acknowledgement_interval`, 225 ms in the fast workload.

**A worker clamps the moments that it emits.** Otherwise one sender's huge values would overflow in an honest worker, whose
receiver would then refuse a frame that carries other pipelines too.

**Overload.** A due frame is dropped before its kernel, and a producer emits no due window. Workers know no source values,
so they rank by epoch and deadline; a producer sends its most valuable frame first. The first saturated run left the
subscriber 16 s behind, probably from decoding superseded incomplete records. With `LatestFrames`, and flush delays that keep
doubling after the release, the slowest 1% took 238 ms. Coverage under saturation stays poor, because nothing sheds frames.

## What `WindowSchedule` replaces

The slack is the time until the release, less `hop_count + 1` one-way trips. The values are for 5 hops and 20 ms round trips.

| Value | 1 s / 1 s | 100/250 ms | 20/100 ms | Replaces |
|---|---|---|---|---|
| `release_delay` | 900 | 225 | 90 | `CompiledGraph.get_release_time`, with the same value |
| `get_report_time` | 420 | 83 | 15 | `SILENCE_SHARE`, the leaves' half deadline, `MAX_SILENCE_DELAY_SHARE`, the producer's `MAINTENANCE_INTERVAL` for expiry |
| `short_wait` | 100 | 41 | 8 | `DEFAULT_ALLOWED_LATENESS_MS`, `HEARTBEAT_INTERVAL`, `Epoch.report_interval`'s minimum, `FORWARDING_DELAY_SHARE`, `FAILURE_NOTICE_SHARE`, `KEEPALIVE_INTERVAL` |
| `compute_flush_delay`, at first | 50 | 21 | 4 | `MAX_EMIT_INTERVAL`, `DEADLINE_SHARE_FOR_WAITING`, `ACTIVATION_SHARE_FOR_WAITING`, `DRAINING_DELAY_SHARE` |
| `batching_delay` | 10 | 4 | 1 | `SEAL_INTERVAL`, `FUTURE_CHECK_INTERVAL`, `CLAIM_INTERVAL`, the router's `RETRY_INTERVAL` |
| `acknowledgement_interval` | 500 | 225 | 90 | A request after each transmission |
| `acknowledgement_timeout` | 120 | 61 | 40 | `INITIAL_ROUND_TRIP`, `MIN_DETOUR_ROUND_TRIP`, `REPAIR_SHARE`, `LATE_DELIVERY_DELAY`, the probe timeout |
| `drain_period` | 2,000 | 350 | 120 | `ACTIVATION_PERIOD`, and the subscription's expiry of publishers |

All are in ms. Only the flush delay and the acknowledgement interval have run on sockets, and none with a network delay.

## Steps to switch it on

**Transport**

1. Export `RowFrame` and `RecordFrame`. Permit `RowFrame` wherever `Batch` is, with the same check of `owner`. Permit
   `RecordFrame` wherever `Partials` is, and add it to `SELF_IDENTIFYING_MESSAGES`. Raise `PROTOCOL_VERSION`.
2. Give each peer of `Endpoint` a `SendLog`, and start an alternate route at its `timeout_time`. An envelope is not ordered
   with the direct link, so a change of route calls `restart_link`. Pass the longest `round_trip` to `set_round_trip`.
3. Compress a `RecordFrame`'s source means and large `RowFrame`s on remote links, or measure that it is needless. Split a
   `RecordFrame` above `MAX_FRAME_BYTES`.

**Worker**

4. In `Dataflow`, pass epochs to `activate_epochs` (with `slot=None` after `check_capacity` refuses), frames to `accept_rows`
   and `accept_records`, `LeafFenceRequest` to `describe_fences`, and new subscriptions to `resend_output`. Send what
   `collect_emission` returns; an `OutputDestination` means each subscriber of that output.
   Carry over that a `redundant` sender's only recorded owner ends no wait (`SourceOwners._get_replicas`).
5. Keep `Computation` only for operators that are not tabular, and feed it each `HostInput`. Its inputs are never fused.
   Delete its leaves, `readings.py`, `rows.py`, `fusion.py`, `owners.py`, `aggregate.summarize_leaves` and `Batch`.
6. Load the kernels with `load_from_cache` before a worker registers, and in the testbed's fork server. Compile a cold cache
   in a child process, as the placer does.
7. Not carried over: `limit_draining` (a draining table runs whole), `WindowPacer` for the replay of long deadlines, and the
   worker's metrics. Add them, or measure that the kernels make them needless.

**Producer**

8. In `ProducerCore`, replace `WindowSealer` with `StreamReducer`, and `Router` and `OutputGate` with `TableRouter`. Call
   `seal_by_event_time` after `batching_delay` while `has_queued_sources`, and `report_unsealed` at each report time.
   A fence is `apply_fence` with `discard_rows`; a lost source is `restart_observation` with `discard_rows`.
9. Build `SendReport` and the counters from the outcomes. Map a removed source's UNKNOWN to REMOVED with its gap, pass
   NOT_OWNER readings as source −1, and keep the hint about timestamp units.
10. Port what the reducer lacks, with the tests in `tests/client/producer`:
    - `RefusalTable`: a window with refused `future` readings is incomplete, and so is one with only invalid values.
    - The jump rule of `kernels.py`. The reducer's simpler one needs a declared rate.
    - Updates that change metrics or completeness: `reorder_metrics`, `inherit_readings`, `update_flags`.
    - `record_observation` and `seal_until` for a shard's second owner, and the hold until a `LeafFenceReply`.
    - Forgetting timestamps after `REORDER_LIMIT_NS`. Without it, a long window of irregular readings reaches the limit.
    - `DeliveryCheck` for `flush`, from `SendLog.is_confirmed` after an urgent request.
11. Load the kernels when a producer opens. Delete `sealer.py`, `reading_log.py`, `kernels.py`, `router.py`, `retention.py`,
    `gate.py` and `transport/batches.py`.

**Subscriber and model**

12. Collect `RecordFrame`s in `LatestFrames`, decode them in `advance` with one `RecordDecoder` per placement, and pass the
    partials to `Subscription.accept_partial`. Check each frame's sender before `add_frame`. Pass the latest `Ownership`.
13. Lower the minimum of `Milliseconds` to 20, replace the constants above, and move `CompiledGraph`'s time methods to the
    schedule. Give the simulator CPU costs and short deadlines. Document the missing reasons as derived above.

**Later features.** Two epochs of one commit already run from the same rows, and a shared leaf gets them once. Each still
computes and sends its own records; sharing needs a record that names both placements. A held source needs a row flag and an
entry kind, and both have free values. A mergeable analytic needs a further section of a record, beside the source means.
