# Gateway ingest: formats and speed

One process must take 2 million readings/s. All figures are from a 32-core AMD EPYC VM that ran other heavy jobs (load
average 20 to 280), so they are noisy.

## Format

The columnar format is the Arrow IPC stream, because most languages and dataframe libraries write it. Sources are names,
never indices: an HTTP sender holds no schema digest, so a pipeline update could relabel its indices. Compressed Arrow
buffers are refused, because the reader allocates the size that a buffer declares. gzip on the whole body has a limit.

## Name lookup and threads

The first version decoded every body above 64 KiB in a thread, and looked up its distinct names in a dict. It used 0.86
to 0.89 cores and lost 2.5 of 10 and 4.6 of 6 coverage-seconds. The wrong guess was that a thread protects the event
loop. The lookup holds the interpreter lock, for which the loop then competes after each numpy call.

Lookup of 10,000 of 40,000 names with cold caches, two runs:

| Method | ms |
|---|---|
| dict | 6.6, 7.4 |
| `pyarrow.compute.index_in`, which rebuilds its table in each call | 5.6, 4.3 |
| Hash in numpy, direct-mapped table, verified in Arrow; dict for the 2% that collide | 2.3, 2.5 |

Each change by itself, alternating, `python -m benchmarks.ingest http-arrow-dictionary --duration 10`, seeds 1 to 3:

| Version | Gateway cores |
|---|---|
| Name table, inline up to 2 MiB (chosen) | 0.39, 0.41, 0.42 |
| dict, inline up to 2 MiB | 0.54, 0.55, 0.53 |
| Name table, thread above 64 KiB | 0.64, 0.81, 0.84 |

A Numba kernel was not tried, to keep the compiler out of the gateway. The input is 40 MB/s, far below the memory
bandwidth. In the last profile, decoding had 27%, the producer 22%, results and the archive 17%, and SHA-256 6%.

## Small and large messages

- **One reading per Kafka message.** Building arrays for each message took 0.43 cores at 20,000 messages/s. Parsing each
  message alone, so that an invalid one affects no other, and building arrays once per batch takes 0.17 to 0.19.
- **One reading per HTTP request.** 2,000 requests/s failed twice on the overloaded machine; 1,000 take 0.37 cores. The
  handler is about a third of the profile, and the rest is aiohttp and socket writes, so merging requests was not built.
  The benchmark's rates for small HTTP requests were halved after those failures.
- **A 62 MiB Arrow request** blocked other clients for 541 ms, and for 1,196 ms when every second reading was refused.
  Calls of 131,072 readings and a limit on the reported ranges cut that to 154 and 110 ms (one run each). The rows are
  first ordered by window, or an early call would seal a window that a later call still has readings for.
- **C37.118.** Each configuration is compiled to a table of offsets and scales. Every 20 ms, the frames and tables of all
  devices are joined and decoded in one pass, so a device with one station costs no numpy call of its own.

## Latency

With sealing by event time alone, the median result came 655 ms after the window's end, because the slowest sources send
few readings a second. With a watermark after each window, it came after 328 ms at a similar load. A Kafka header can
name only the sources in its message, so Kafka also got a watermark message.

## Overload

At 4 million readings/s the gateway used 0.99 cores and lost 2 of 10 windows. At 6 million it lost all: every sender
queues, and all readings become late together. The event loop shares the core equally, so each sender's backlog grows
until its readings are past the deadline on arrival. The backlog is at the senders, so the gateway has no queue to reorder.

**Decision**, since replaced by [shedding by value](gateway-overload.md): suspend whole clients. Mean coverage of 10 windows in
`python -m benchmarks.ingest http-arrow --duration 10 --rate R --senders N`, seeds 1 to 3, load average 63 to 100. The
first two versions ran alternately, and the third afterwards.

| Million readings/s, senders | No admission | Admission | Admission, last client kept for 10 s (chosen) |
|---|---|---|---|
| 2, 4 | 100% on 0.45 to 0.46 cores | 100% on 0.47 to 0.48 cores, no refusal | not run |
| 4, 12 | 17%, 4%, 10% | 52%, 54%, 46% | not run |
| 6, 12 | 0%, 0%, 0% | 25%, 32%, 33% | 33%, 33%, 25% |
| 6, 4 | 0%, 0%, 0% | 40%, 15%, 15%; 10 of 30 windows had no result | 32%, 26%, 25%; all had one |

The second version suspended the last admitted client after one saturated second alone, which gains nothing if the cause
is a short wait for a core. The third also ran with less such waiting, so the table does not isolate its gain.

- **Signal.** Lag alone would refuse a sender with a slow link or clock at an idle gateway. Utilization alone would refuse
  senders that are draining a backlog after a fault. Both are required, and the lag's trend gives the demand.
- **Unit.** Suspending sources by value was not tried: it needs the body decoded, and a sender that retries in order
  would stall all of its sources for one refused request.
- **Truncated windows.** A window with 90% of its readings passes the default `min_completeness`. So a suspension lasts
  until the client's open windows expire, and the window in which it ends is refused as late.
- **Refusals are not free.** Senders that retry after 0.1 s instead of `Retry-After` cut coverage at 6 million to 8% and
  9% (`--senders 12 --max-retry-delay 0.1`), probably because aiohttp reads each refused body.
- **Remaining gap.** Past saturation, 1.5 to 2.2 million readings/s are covered, against a capacity of over 3 million.
  The target utilization and whole clients explain part of that. Refused bodies and archived results that name up to
  90,000 missing sources probably explain the rest; this was not profiled.

One full benchmark run, during which the load average rose to 242, lost 6.9 (`http-json-small`), 16 (`kafka-json`) and 14
(`c37118-concentrators`) of 20 coverage-seconds, with no wrong result. Kafka backlogs have since been submitted in 2 MiB
batches, whose gain was not measured. The benchmark now reports the time for which the gateway waits for a core.

## Detailed rules at 5b4ba9f

The manual stated these until it was reduced to what a user can rely on.

### Readings

`metric` is optional if the pipeline has one metric, or one named `value`. The body may instead be a JSON array, which is read with the default
mapping. With
`Content-Type: application/vnd.apache.arrow.stream`, the body is an Arrow IPC stream with these columns. Names are strings, possibly
dictionary-encoded; `timestamp_ns` is an integer or a timestamp with a time zone; `value` is a float, integer or decimal.
Other fields and columns are ignored. A connector of `kind: http` gives a pipeline's JSON requests another shape, with the
`mapping` that Kafka inputs have. Arrow costs least if a sender repeats its column or dictionary of names.

- Status 200 can include refused readings. `refused` has the first 10,000 `[start, stop)` ranges of their
  positions, and `hint` may name a cause. Null, NaN and Infinity, bare or quoted, are `non_finite`.
- A source has one input at a time: HTTP, redundant HTTP, a Kafka topic, C37.118.2 or a Python producer. Readings from another
  are `not_owner`. They claim the source, which moves once its owner has no reading in an open window.
- In a large body, a line that is `late` or `shed` may be checked only for truncation, and the names of an Arrow body that is all `late` not at all.
- Retry in any grouping, at any member. A reading with an accepted source, metric and timestamp is `repeated`, or `late` once its
  window is sealed, so `late` in a regrouped retry does not say whether the first attempt counted.
- A body with the same bytes gets its first report with `"duplicate": true`, unless refused readings of it have become valid. The
  gateway that answered it keeps about 90,000 reports for each pipeline. Other members recognize it until its windows are due.
- Batch readings: a request costs as much as several hundred. From Python 3.14, JSON costs about five times more, because
  `yyjson` has no wheel.

| Response | The request's readings |
|---|---|
| 200 | Those not in `refused` are in every result that covers their source and window. With `?redundant=true`, that holds if every replica accepted them. |
| 4xx, 503 | None was applied. After 503, retry, preferably at another gateway. |
| 504, a timeout, or a closed connection | Any may have been applied, or may still be. Each counts at most once. Retry them. |

A client's requests in progress may hold four times `max_request_bytes`. A JSON line may have 64 KiB, and an Arrow stream
1,000 messages, uncompressed.
