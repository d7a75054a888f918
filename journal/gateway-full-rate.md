# Gateway: one Kafka topic and 40,000 devices

Two million JSON readings/s on one topic gave no result, because every gateway read every partition. 500 devices took half a
core. All figures below are single runs on a shared 32-core VM at load average 7 to 30, where one kernel's time varied twofold.

## JSON

CPU-seconds per million readings, best of 40 on an idle machine:

| Parser | 800 lines | 10,000 lines |
|---|---|---|
| pyarrow.json | 1.49 | 0.48 |
| polars | 2.44 | 0.84 |
| msgspec, to records | 0.25 | 0.21 |
| simdjson, with no way to extract columns | 0.06 | 0.08 |

The wrong guess was that a columnar parser would win: under load, pyarrow took 1.10 and msgspec 0.42. So the roofline for a
library's parser is msgspec's 0.25, and the rest is conversion. Each change by itself:

| Change | Before | After |
|---|---|---|
| Columns from msgspec's MessagePack encoding in a kernel, instead of four list comprehensions | 0.184 | 0.114 |
| Name lookup in a kernel, instead of numpy and Arrow (not on the same input) | 0.13 to 0.17 | 0.026 |
| That kernel by 8-byte words instead of bytes | 0.026 | 0.011 |

The last change broke JSON alone, because Numba's cache ignores changes to a function that is inlined from another file. The
cache key now includes all of the gateway's sources. Numba adds about a second to a gateway's start.

`python -m benchmarks.ingest CASE`, in CPU-seconds per million for one gateway copy, five workers and one placer. Every
window was complete. Flink's plain job took 1.93 in an earlier measurement; it was not run alternately with these.

| Case | With the archive | `--no-archive` |
|---|---|---|
| `kafka-json`, two shards | 0.87 | 0.77 |
| `kafka-arrow` | 0.32, 0.23 | 0.24 |

### Without Python objects

Alternating with Flink for the first time gave only 2.1 times its plain job: on a machine that was twice as slow, two shards took
1.6 cores. Half of that was msgspec's parser, and a tenth its decimal fallback for floats that are exactly representable, as
every converted float32 is. Nanoseconds per line, best of 100 or more, on a busy machine:

| Option | 800 lines | 10,000 lines |
|---|---|---|
| msgspec and the MessagePack kernel | 457 | 432 |
| msgspec's parser alone; with short decimals | 317; 216 | |
| simdjson's parser alone, whose tape Python cannot reach | 80 | |
| **yyjson's C interface, called for each line by a kernel** | 151 | 93 |
| The same, with every source shed | 82 | 26 |

The `yyjson` wheel exports that interface, whose value layout is public. Joining the lines into one array would save calls, but
accepts bodies that are not JSON lines. msgspec still handles every chunk that the kernel declines, and bodies under 8 KiB,
where the kernels' fixed 45 µs is more than they save. A differential test holds the two to one format.

The name lookup missed the cache once for each new source. Loading all slots in a separate loop took it from 212 to 93 samples of
a profile. Transparent huge pages for the producer's arena, which is the next largest cost, gained nothing (0.39 and 0.40 cores).

`python -m benchmarks.kafka_comparison`, CPU-seconds per million, on 8 cores of a busy machine:

| Version | ridethrough | Flink, plain | Flink, pre-aggregating |
|---|---|---|---|
| JSON, msgspec, two shards | 1.00 | 2.12 | 0.92 |
| JSON, yyjson, one gateway | 0.67, 0.68 | 2.20, 2.15 | 0.91, 0.82 |
| Arrow | 0.38 | | 0.37 |

## C37.118.2

A callback for each frame costs about 10 µs. A read costs the same for one frame as for five, so a kernel reads every socket each
100 ms, and verifies and decodes the frames. The read is then three quarters of the profile. 2,000 devices took 0.14 cores, and
two copies of 3,000 took 0.37, which extrapolates to 2.5 to 2.8 cores for 40,000. Results came 22 to 26 ms after the window, because
polls are aligned to it. The loss of the root's power domain with a gateway cost no coverage.

## 3,000 outputs

The archive kept every result on time at 2 million readings/s, but the gateway then used 0.9 to 1.0 cores, about half of it for
output. Results are encoded 2 ms at a time, and inserted 1,000 per statement, because the writer's thread waits for the
interpreter lock after each call. Neither change was measured by itself. After the loss of its twin, that gateway
shed half of its input's value for good. So a tier now gives the outputs two gateways without inputs.

That left a single gateway exposed, so the outputs now run in a sidecar, to which the gateway forwards the requests for results. A
thread would still share the interpreter lock, and a lower priority could starve the archive on a busy host; neither was built. The
first version exited with its child, which let a sink's crash end every input. With `ingest http-arrow --all-outputs --fault crash`,
the gateway that took 2 million readings/s archived 24,000 of 24,000 results on time, and the root lost nothing (one run).

## 40,000 devices on VMs

`device_fleet --frames-per-write 5`, once: 16 gateways on 3-core VMs, which also ran the workers and placers, and 24 VMs of devices.

| Figure | Value |
|---|---|
| Gateway cores, by copy | 2.6 and 2.8, as extrapolated from loopback |
| Kernel interrupt cores on those hosts, by copy | 1.1 and 1.2 |
| Memory of a gateway | 270 to 287 MiB |
| Age of a frame plus the duration of its poll, on four gateways | Mostly 70 to 180 ms |
| Time to open all connections | About 25 s |
| LCS: 20 s without a fault; crash; partition | 1.00; 2.16; 0.15 |

No result was wrong. The run does not show the cost of a fault, because the fleet was not healthy without one. Each host took 50,000
writes/s through a user-space tunnel, 448 connections were silent for 5 s, and the placers declared a failure or evacuation every few
seconds, mostly of the hosts that had a placer. That the tunnels caused this is a guess.
