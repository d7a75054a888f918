# Placed connectors

## Problem

Devices and topics were listed in each gateway's file. The placers could not replace a lost reader or balance the load, a further device
restarted a gateway, and each pipeline needed its own connection. A gateway connected about 1,100 devices a second, so a takeover of
19,000 cost 27 lost coverage-seconds (LCS).

Unless stated, the figures are single runs on one machine with a load average of 20 to 70 from other work.

## Whose sources are they?

The placers know devices, but leaves check sources, and only a device's configuration frame names its stations.

| Option | Why not, or why |
|---|---|
| The new owner claims what it finds, as a pinned gateway does | Not built. Its rows wait for each grant, and 19,000 devices that connect over seconds cause an epoch every 0.25 s. |
| Every member is an owner of every placed source | Not built. No claims, but a leaf would wait for gateways that never report a silent source. |
| One input key for each shard | Not built. A poll would need one producer call for each shard, and a station's two streams would refuse each other. |
| **A claim names its shard once, and the group's owners follow the shard's** | A move is one epoch, and changes no bitmap. The leaves needed no change. |

So shards must keep their identity. They are runs of consecutive devices, about 64, and a device stays in its shard while the file
changes. Hash buckets would be stable too, but scatter the sources, at 2 bytes each in every epoch. 19,000 devices add under 5 KB.

## Moves

A planned move swaps one of two owners, once the other reports that it has streamed every device for a window and a deadline, or at least
as many as the one that leaves. Adding a third owner first would avoid the one window in which only one copy is complete. It was
rejected without measurement, because a device that accepts two connections may close the oldest.

A single-connection device is the hard case. A partitioned owner still has its lease when the new owner displaces it, and would reconnect.
The existing rule, to stand by after two brief connections, would then stop the *new* owner, whose connections are the brief ones. So
after a disconnection, such a device is connected only on a lease that began later.

Loads are the devices' configured rates, not counted readings, so shedding does not make an overloaded gateway look idle.

The main job, with 5 placers, 5 gateways and **one** worker in each cluster, and one crash, pause and partition of the root's domain:

| | LCS | Recovery | Median latency | Epochs |
|---|---|---|---|---|
| `ride_through domain --ingest c37118 --workers-per-cluster 1 --seeds 1` | 0, 0, 0 | 0.12 to 0.18 s | 38 ms | 17 |
| `benchmarks.main_job fast --aggregates-only ... --ingest c37118`, 100/250 ms | 0, 0, 0 | 0.15 to 0.17 s | 23 ms | |

Pinned concentrators had 0.7 to 4.6 s and 280 ms, but with 1,200 workers and the earlier data plane, so that is no comparison of placement.

## A takeover of 19,000 devices

`python -m benchmarks.ingestion.device_takeover`: 50 frames/s each, and a crash 50 ms into a window. A device no longer has a task;
attempts are queued and made in batches.

| Change | Full coverage from | LCS |
|---|---|---|
| Batches; the poller verifies a new connection's frames; no mapping before the first frame | over 10 s | 5.1, 8.0 |
| Streaming devices are polled on schedule, and handshakes fill the gaps (idle machine, 3 runs) | over 10 s | 6.2 to 7.4 |
| Polls take at most half of the time | 5 and 8 s | 3.5, 5.4 |
| A backlog stays one run of bytes until it is confirmed (3 runs) | 3.95 s | 3.1 to 3.3 |

- The first guess was that handshakes were the limit. In the first runs the gateway was also shedding: a poll of 19,000 sockets
  lasted as long as its interval, so it never slept, and each shed device needed another handshake.
- Sessions took 3 µs for each frame of a backlog, more than a core at 950,000 frames/s. With 5,000 devices, verifying runs in the
  poller cut the CPU time until a device is steady from 308 to 200 µs.
- Deferring the first frames for 3 s instead of 2 showed no gain.

**The target of 3 s is missed by one window,** in which 71 to 82% are covered. Half of the first seconds is `socket`, `connect` and three
`send` calls, which on loopback include the device's receive path. A second thread could make them, and was not tried.

## Concentrators

Nanoseconds of gateway CPU time for each of 2 million readings/s, from 80 concentrators:

| | Decoding alone, 1 and 5 frames a poll | Whole gateway |
|---|---|---|
| A poll every 20 ms | 14.7, 13.4 | 115 |
| A fast path for fields that only continue their series | 10.9, 6.8 | |
| Also, polls get rarer away from a window's end: 15 a second instead of 50 | | 71 |

The median latency stayed at 30 ms. In another harness, with cheaper senders, the gateway took 60 ns, and a bare receiver without checksums
25 and 28. At 10 million readings/s the gateway takes 42 ns.

**Overload is still poor.** With 10 million readings/s and an eighth of a core, 3.4 times saturation, the gateway could carry about 3
million. It delivered 0.21 million, and spent 39% of its time decoding the configurations of readmitted concentrators, which exceeded a cache
of 256. A device now remembers its own, and it delivers 0.51 million at a mean coverage of 0.11. Every fifth window or so still falls
to 0.03. Much of the rest is work for each of the 200,000 sources, shed or not.

## Limits

- `ingestion_loss` is separate from `expected_loss`, whose definition the scorer fixes, and the solver does not place operators by it.
- The what-if table ignores the survivors' capacity. Balancing ignores HTTP and pinned inputs.
- The simulator has no devices. The planner has a seeded property test, and the gateways' side is tested on real processes.

## Detailed rules at 5b4ba9f

The manual stated these until it was reduced to what a user can rely on.

### Shards

The placers divide the devices into about 64 *shards* of equal load, and a topic into `shards`. A device keeps its shard while the file
changes, so adding one affects no other. A shard has `replicas` owners that share as few failure domains as possible. Each reads all of
it, and the first complete copy of a source's window counts. While no owner fails, the gateways need no placer.

| Event | With two replicas | A device with one |
|---|---|---|
| An owner fails | No window is lost. One epoch adds another owner, if it has the capacity | It loses the windows until the new owner has connected |
| A gateway joins, or the loads differ by over 20% | One owner is replaced, once the other has read the shard for a window and a deadline | It moves only off a gateway above its capacity |
| `drain`, or a gateway stops | Likewise | It moves at once, and loses its open window |

- While a pipeline's `deadline_ms` is below 500, a gateway that has shards gains at most one more each second, and none while it uses over
  70% of a core. So a takeover delays no window, but a second replica returns only after some seconds. A shard without an owner never waits.
- A device never has more connections than `replicas`, apart from those of gateways that have failed. So for one window after a move,
  only one owner is complete.
- A gateway that is cut off from the cluster closes its single-connection devices after about 5 s. One that has been displaced
  reconnects only once it has confirmed that its epoch is current.
- The streams of one station share a shard if they have the same `replicas` and `allowed`: at once if `sources` names the source in both,
  and otherwise some seconds after they reach different gateways, unless the shard would exceed half of a gateway's capacity.
- A gateway whose `cluster` is not `allowed` never gets the shard, even if no other is up.

### Capacity

A gateway's `capacity` is in readings/s. `apply` is refused with exit status 3 unless the gateways that are up and undrained can carry
every shard with its replicas, or with as many as there are gateways. A file that only removes connectors is always accepted.

A connector's load is its `rate`. Without one, it is the declared rate of the sources that its `sources` or its own name identify. The
other connectors of a pipeline share the rest of its rate equally. Once the gateways have measured the loads, moves use those. HTTP
traffic does not count.

### Status

`status` lists each gateway's shards and load, and each connector's problems. With `--json`:

| Field | Content |
|---|---|
| `connectors.NAME` | `kind`, `replicas`, `shards` with the `owners` that are up, and any `problems`. Each gateway reports those of at most 200 connectors |
| `gateways.NAME` | `cluster`, `state`, `capacity`, `load`, `shard_count`, and the `problems` of its inputs |
| `pipelines.NAME.ingestion_loss` | The expected share of the sources' value whose owners are all down. `expected_loss` counts only the operators; their sum bounds the total |

The what-if table, the shortfall probability and `drain --dry-run` count each source whose shard is known, which is once a gateway
has received it. They take a shard's value to be spread evenly over the leaves, and ignore the capacity of the surviving gateways.
