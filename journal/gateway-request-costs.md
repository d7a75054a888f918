# The cost of an HTTP request on the array data plane

Profiles of one gateway with 40,000 sources and Arrow requests of 50,000 readings, on a busy machine. The shares are of its CPU time before the change.

| Cost | Share | Change |
|---|---|---|
| SHA-256 of each body, to recognize a retry | 13% | GMAC with a shared key takes 67 µs for 1.5 MB, against 880. Poly1305 took 244. A sender can construct a collision, but may send any reading anyway. |
| Looking up and validating names | 14% | A column or dictionary that has arrived before is found by its digest. A sender whose columns never repeat gains nothing, and pays that digest. |
| A primary compared the fences of all sources at every event | 17% of a member's | It does so only after the reducer has changed one |
| With a million sources, a new shard map for every epoch | 15% of the start | An epoch that changes no route keeps the map |

**Opening a pipeline blocks the event loop,** for about 2.6 s with a million sources. With 40,000 on crowded cores it exceeded the placers' 0.3 s, and a shard whose
backup had no snapshot yet lost 6 s. A heartbeat now announces that silence.

**What remains.** The reducer takes a third. The rest is spread over the HTTP server's three copies of a body, pyarrow's parsing and the interpreter, none above 7%. Reading a body
straight into one buffer would need another HTTP server, and was not tried.

With 100 ms windows and a 250 ms deadline, three members covered 76 of 76 windows at 2 million readings/s, with a median latency of 31 ms and 1.1 cores
together. That was one run on four cores, with five workers. An earlier run on the same cores with 60 workers saturated them, and lost nearly everything.

## On an idle VM

Single runs with four clients, whose columns of names repeat. No result was wrong.

| Load | CPU time per reading | A bare receiver's | Ratio |
|---|---|---|---|
| Arrow, 2 million readings/s | 105 ns | 38 ns | 2.7 |
| Arrow, 8 million | 78 ns | 38 ns | 2.1 |
| A million sources with one reading a second | 722 ns, with all 12 windows covered | | |

With eight such runs at once on a slower VM, the ratios were 3.4 and 3.0, and the million sources had no coverage. Their first claims take about 12 s, in which windows are lost.

## The main job through HAProxy

`python -m benchmarks.main_job.ride_through domain --ingest haproxy` with seeds 731 and 732, and `python -m benchmarks.ingestion.gateway_domains`, on that VM with 1,200 workers.

| Faults | LCS 0 | Recovery, s |
|---|---|---|
| A domain with its gateway crashes, pauses or is cut off, and returns | 5 of 6 | 0.53 to 0.81 |
| At 50% utilization, one domain and a second 10 s later, for each of the three | 6 of 6 | 0.53 to 0.67 |

The other fault was a crash with seed 732, which lost 0.72 over 7 windows, and 0.87 in a second run. A shard's step was due 0.14 s after the crash. The leader had already voted for the
gateway's failure, which it took as decided, and committed the step before the majority agreed. A swap then makes the dead gateway a first owner, and the former one discards its log. No shard now
moves for a second after such a vote. One further run of that seed, on a busy machine, had LCS 0 for all three faults, with the step after the failover. A run has 18 to 20 epochs, as before.
The recovery includes up to two of HAProxy's timeouts of 0.2 s.

On separate machines with round trips of 20 ms and 100 ms windows, the generator at first had no request confirmed. An answer takes three round trips, which exceeded its retry timeout, and
it waited for each watermark's reply. Both are changed.
