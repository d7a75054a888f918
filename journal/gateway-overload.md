# Gateway: overload by value

Past saturation, a lone HTTP client, Kafka and C37.118.2 fell to zero coverage. Only one of several HTTP clients could be
suspended, without regard to value.

**Decision:** one controller sets the share of the load that the gateway can carry, from its utilization and the trend of its
lag. One selection spends that budget on the sources with the most value per reading.

- Shedding after decoding saves little, because parsing is most of JSON's cost. A kernel removes the lines of shed sources and
  expired windows first, for 0.054 CPU-seconds per million against 0.40 for parsing and conversion.
- Receiving a stream still costs a quarter to a half of its full price, which at twice saturation is half to all of the core. So
  the selection also tries dropping whole partitions or clients, and keeps the combination with the most value.
- Rates are frozen during an overload, because each change of the selection costs the affected sources a window.

Single runs of `python -m benchmarks.ingest CASE --rate R --shards 1`, at load average 8 to 25:

| Case | Million readings/s | Coverage |
|---|---|---|
| `http-json`, 40,000 sources, with the previous producer | 2.8 | 0.36, rising to 0.57 |
| `kafka-json`, 40,000 sources | 3.0; 3.4 | 0.50 to 0.58; 0.49 to 0.60 |
| `http-arrow`, 40,000 sources, with a fixed cost of 0.7 (now 0.45) | 9 | 0.16 to 0.49, on 0.66 cores |
| `c37118-concentrators`, 240,000 sources, first version | 12 | 0 |
| The same, returning to the kernel after a split frame | 12 | 0.46 for 10 windows, then falling to 0 in the last 5 |

The best half of the readings carry 0.90 of the value, so JSON keeps about 60% of what the capacity could carry, against a
target of 90%. Most of the difference is the cost of receiving and scanning readings that are then shed. Only a sender can avoid it.

The first C37.118.2 run looked like the cost of archiving results that name 240,000 missing sources. It failed without the
archive too. Every read of a backlog ends within a frame, which kept each concentrator on the per-frame Python path for good.
The later fall to 0 coincided with waiting for a core, and was not investigated further.

A 4 s stall of the senders (`--stall 4`) loses 5 windows with `kafka-arrow` and `http-json`, of which 4 are due before or as it
ends. `kafka-json` loses 7.8. The senders must also encode their backlog, and their share of the delay was not separated.

## Second attempt

`python -m benchmarks.gateway_overload` doubles the rate of a gateway that shares one core with busy processes. Single runs.

| Finding | Change |
|---|---|
| A lone HTTP client waits for replies, so coverage was 0 at 86% utilization, below the threshold | A growing lag of nearly all input counts as saturation too |
| Each noisy interval cut the budget again, until one source was left | The budget is the mean throughput of three intervals, and 5% of the best stream is always admitted |
| A readmitted client's backlog looked like overload | Readings from before a stream's gap have no lag; the number of streams changes only for a 15% gain |
| A C37.118.2 read always ends with a fresh frame, so the lag was 50 ms at 100% utilization | The duration of a poll is added |
| With every source shed, verifying concentrators' frames still saturated the gateway: coverage 0 | Each connection is a unit of shedding, and is closed. Coverage was then 0.18 to 0.49, and oscillated |

The target of 90% is missed on every input. If a shed reading costs the share `f` of a used one, twice the capacity leaves room
for `(1 - 2f) / (1 - f)` of it. The reference workload needs `f` below 0.2; profiles give about 0.35 for JSON and 0.5 for Arrow. A faster
parser raises `f`, while it doubles the rate at which overload begins. Measured shares of the best coverage: 0.72 and 0.24 for
one HTTP client (before and during these changes), 0.20 for Kafka JSON and 0.50 for Kafka Arrow. Only the first had a searched
saturation rate; the others used estimates.

## Stalls

Stopping the senders' processes also measured their encoders, so `--stall` now holds only their transmissions. Expired Arrow
messages skip the name lookup, and skipped rows no longer enter the producer. With four windows due before or as the stall ends:

| Input, 2 million readings/s | Windows lost before | After |
|---|---|---|
| Kafka, Arrow | 5 | 4 |
| Kafka, JSON | 6 | 6.3, 5; the gateway was under half busy while the broker delivered the backlog |
| 80 concentrators | 5.0 | 5, 4.2 |
| 5,000 devices, 250,000 frames/s | 6.5 | 5.6 |
| HTTP, JSON, at 96% utilization | 7, and then shedding | Not repeated |

## Third attempt

The best half of the reference readings carry 0.90 of the value, and 90% of that needs 34% of the readings. So the target needs a
shed reading to cost at most `f` = 0.24 of a used one, with no idle time. At `f` = 0.5, twice the saturation rate leaves nothing.

**The target is still missed.** The plan assumed 50 of 250 ns for JSON and 25 of 110 for Arrow, and the selection still uses these
estimates. They were too low. An HTTP gateway on a third of a VM's core spent about 700 ns on a used JSON reading, and 390 with 95% of
them shed. In a profile of that state the kernels took 12%, memory copies and the operating system 26%, and the interpreter 45%, spread over the
whole request path. Each 800 KB body probably evicts that code from the caches. Only the sender, or a second process in front of the
gateway, can remove that cost; neither was built.

| Finding | Change | Effect by itself |
|---|---|---|
| The line filter called `memchr` three times per line | Inline 64-byte comparisons, and the previous line's key offset first | The first version gained nothing. The second took the kernels from 22% to 10% of the profile, but microbenchmarks on the busy machine showed no clear gain |
| A repeated watermark list took 4% | A cache by its bytes | Not measured |
| Checksums took a sixth of a concentrator's backlog | Fold whole words by the polynomial's 64th power; skip expired frames' fields | Not measured |
| A utilization of 87 to 92% costs a tenth of the value, by calculation | Hold the lag instead, with a gain that grows with the error | In a simulation with bursts and noise, over 95% of the capacity is used |
| Each selection sorted all sources, for 5% | One ranking per overload | 2% |
| The default limit of 256 MiB/s is near the capacity, so a lone client would get 429 | 1 GiB/s | By calculation only |
| A readmitted partition replayed over 5 s, and the lag rose from 0.16 to 0.87 s | It resumes at its end | Not measured |
| Readmitting 40 concentrators raised the lag to 2 s | Decoded configurations are cached | Coverage still oscillates |
| Each closed device polled for its readmission once a second | An event | 0.02 to 0.09 of the best coverage became 0.32 and 0.63 |

The last one appeared only when the benchmark began to wait for all connections. Before, many devices had never connected, and it
reported 0.74. The first suspect, faster reconnection, made no difference. Earlier runs had also measured the sender, whose JSON encoder blocked
its transmissions, and which wrote a stalled device's backlog one frame at a time.

A skipped line's timestamp is never read, so a readmitted source with a fast clock could have had a window covered without its first
readings. Its gap now lasts until its next reading.

Shares of the best coverage, on a dedicated VM that ran the six cases at once. The previous code was not measured this way.

| Input | Gateway's share of a core | Saturation, million/s | Runs at twice that |
|---|---|---|---|
| One HTTP client, JSON | 1/2 | 1.2 | 0.37, 0.22, 0.41 |
| One HTTP client, Arrow | 1/2 | 4.0 | 0.02, 0.16, 0.24 |
| Kafka, JSON | 1/2 | 1.8 | 0.59, 0.47, 0.68 |
| Kafka, Arrow | 1/2 | 4.6 | 0, 0.46, 0.50 |
| Concentrators | 1/4 | 2.2 | 0.61, 0.53, 0.48 |
| Devices, after the last change, on a busy machine | 1/12 | 0.12 | 0.63, 0.32 |

After a 4 s stall, five seconds of input must pass within one second to save the fifth window. Windows lost, of which four are
unavoidable, at 2 million readings/s in single runs on an 8-core VM: HTTP Arrow 4, HTTP JSON 5, Kafka Arrow 5, concentrators 5.2 and Kafka
JSON 8.5. In a traced Kafka JSON run the gateway was a third busy meanwhile, so the backlog was held up before it. 5,000 devices lost
4 on 11 shared cores. With four sender processes on that VM they had no coverage even before the stall, which was not investigated.

## Fourth attempt

The controller had a raised target for senders that lag, probes with their own backoff, a learned limit of utilization and a grace period after
handovers. One rule replaces them. The *backlog* is the lag that arose while the gateway was busy, and the budget is the measured throughput,
corrected so that the backlog approaches 20% of the deadline. A stall's backlog shrinks by itself, so it sheds nothing, and without a backlog the same
correction probes upwards. The interval is a fifth of the deadline.

That passed the old model's tests, and then covered 5 to 25% on real processes at two to three times saturation. The model had one stream and free shedding.
`tests/gateway/overload_model.py` has several clients with queues and retries, and showed the same collapses:

| Cause | Change |
|---|---|
| Draining a backlog shed a whole client, whose own backlog caused the next one | The throughput decides how many streams are read, and the correction only which of their sources |
| A readmitted client is behind, so its lag looked like an overload | Its lag does not count until it has caught up, or for 3 s |
| Its work was then invisible, and further clients were readmitted | Nothing more is admitted meanwhile |
| Its expired readings were not counted, so its sources looked free. Shedding then never ended. | The rates stay frozen for 10 s after an overload |
| The mean lag jumps when the set of streams changes | A step's progress cannot be negative |
| Near the cost of reading the streams, a small cut took nearly all value | Their best sources always get 4% of that cost |
| Ranking a million sources took 0.5 s, at every change of the budget | A radix sort, and a ranking is kept for 10 µs per source |

**Failed:** taking the first lag for a backlog until shedding stops reducing it. That would have told a backlog at the start from the senders' lag, but it
mistook the onset of an overload for the latter, and broke six tests.

**The targets of 90% and 70% are missed, and a faster reducer moved them further away.** With a fixed random share of the sources shed, at 10 million
readings/s, an Arrow reading cost 62 ns with none shed, 53 with half, and 47 with 95%. JSON cost 268 and 174. So `f` is about 0.75 and 0.63, where the
target needs 0.24, and twice the saturation rate leaves only whole clients to choose from. In the model, with four clients:

| `f` | Share of the best value at twice the saturation rate | At four times |
|---|---|---|
| 0.2 | 0.90 | 0.64 |
| 0.5 | 0.64 | 0.40 |
| 0.75 | 0.58 | 0.38 |

A shed request is still received, copied three times, digested and parsed, and its refused positions are reported. Only a sender that omits its shed
sources can avoid that. An assumed `f` that is too low made the model oscillate, and one that is too high did not, so the constants err upwards.

On real processes, with four HTTP clients on an idle VM, in single runs. The best possible coverage is 0.90 at twice the saturation rate, and 0.72 at four times.

| Input | Saturation, million/s | Rate | Coverage | Share of the best | Windows with a loss after its end |
|---|---|---|---|---|---|
| JSON | 3 | Twice | 0.51 | 57% | 2 |
| JSON | 3 | Four times | 0.25 | 34% | Over 6, while the clients sent their queues |
| Arrow | 12 | 1.3 to 1.5 times | 0.45 to 0.50 | | Not measured |
| Arrow | 12 | Twice, for 4 s at the end of a ramp | 0.25 | 28% | Not measured |

No result was wrong. Just past saturation the controller still loses too much: Arrow at 14 million readings/s covered 0.38, and only 2.7 million of them. Its cost rises as
the reducer's tables grow, and a start at 8 million lost 0.84 coverage-seconds too.

## A readmitted client's backlog

A trace of the controller at twice the saturation rate showed a cycle. A readmitted client sent six seconds of due requests. After 3 s its lag counted again, so it was shed, waited
out `Retry-After`, and began anew. In that run the gateway received 139 million late readings and accepted 260 million, and four seconds after the overload it still covered 26%.
In a profile, a due request's cost is spread over the socket, the copies, the digest and Arrow's checks; only its `refused` ranges could be skipped.

The 3 s now restart whenever the lag has fallen by 0.5 s. Mean coverage in `tests/gateway/overload_model.py`, with `f` = 0.75, due readings as costly as shed ones, and four seeds:

| Demand, by seconds | Clients | Before | After |
|---|---|---|---|
| 1.3 for 24 | 4 | 0.73 | 0.72 |
| 2 for 24 | 4 | 0.51 | 0.51 |
| 3 for 6, then 1.7 | 4 | 0.22 | 0.28 |
| 3 for 6, then 1.5 | 16 | 0.36 | 0.38 |
| 3 for 8, then 0.7 | 4 | 0.40 | 0.52 |
| 2 for 8, then 0.85 | 4 | 0.57 | 0.59 |

A steady overload is unchanged, so the targets are missed as before: with four clients and this `f`, twice the saturation rate leaves two of them.

In a ramp of 4 million readings/s every 5 s, on eight cores of an idle VM, the gateway carried 8, 12 and 8 million whole in three runs. Two steps higher it covered 2.1, 3.4 and
2.6 million. In traces of such steps, the first measured throughput was 0.44 to 0.56 of the load, and the correction for the backlog then shed two thirds of the remaining
clients' sources for about 2 s, to save a seventh of their cost. Draining only by whole clients was not tried.

## Detailed rules at 5b4ba9f

The manual stated these until it was reduced to what a user can rely on.

### Overload

A gateway skips the readings of windows that are already due. Its *backlog* is the lag that has arisen while it was busy; a lag that
its senders already had, up to 55% of the deadline, does not count. When the backlog exceeds 20% of the deadline and does not drain by itself, the gateway
sheds whole sources on every input, starting with the least value per reading, and holds the backlog there. No window with a `shed` reading is covered.

- Receiving a shed reading still costs over half as much as using it, and more in small messages. So the gateway may stop reading whole partitions, devices or
  HTTP clients. Such a client gets 503 with `Retry-After`. It should then drop its readings that are due, or sending them delays the recovery.
- A lone client gets no coverage once receiving its requests takes the whole core, at about 1.5 times the saturation rate.
- Shedding starts within two deadlines of an overload, but not before 0.6 s unless the gateway is saturated. It ends one or two after it, or once the shed clients have sent their queues.
- Among several members, each sheds only the sources of which it is the primary, and no whole client. That saves little, so add members instead.
