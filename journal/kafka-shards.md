# Dividing a Kafka topic among gateways

## Problem

Every gateway that listed a topic read all of it, and nothing replaced a lost one. With shards, no gateway sees every partition. Yet a
source that appears in two shards must not be covered from half of its readings, and a topic without keys must still be covered.

## Design

| Question | Chosen | Rejected, without measurement |
|---|---|---|
| Which partitions a shard has | The groups whose lowest partition is its index modulo a fixed count. The placer knows only each shard's load | Partition lists in the epoch: the placer cannot reach the brokers, so a gateway would report every count and every merge |
| Who joins two shards | The owners, as soon as they know. Groups only merge, so their views converge | The placer: a split source would be uncovered for an epoch, and for as long as the placers are down |
| How a gateway knows that another shard has no reading of a new source | Its own request for the high watermark, and the owners' reports of their offsets and sources | The owners' proven *times*: clocks would cross gateways. Reading the other shards itself: a start would cost every gateway the whole topic |
| A shard that nobody reports on | New sources wait | Adopting its partitions: a cut-off gateway would take the whole load. Skipping it like a stalled broker: two gateways that cannot hear each other would each cover half of a source |
| A watermark for another shard's sources | Pass it on | Merge the groups: one watermark for all sources would undo the division |
| Added partitions | Split all groups three times, with a replay | Let bindings expire: a sticky partitioner can return to a partition after any time |

A report states facts about the log: these sources are in these partitions, and there is no other before this offset. So it needs no
fencing, and a paused or deposed gateway's report is as good as any. Reports are deltas with sequence numbers. A receiver that misses one
ignores the offsets until it gets a full report. Without news or a waiting row, each pair of owners exchanges two reports a second.

Disagreement about the groups is safe. A gateway seals a source only if it reads every partition in which it knows the source to be, and
all readers of a topic are replicas for the leaf.

## Checks

`tests/gateway/connectors/kafka/test_tracker.py` simulates four gateways that crash, pause, stall and are cut off, over keyed, unkeyed, sticky
and growing topics. It requires every copy that any owner seals to be whole. `KAFKA_SEED_COUNT=400` passed too.

The first version of the tests missed three of eight removed rules: that a watermark seals no source of another shard, that a split replays
the partitions that stay, and that a replica's offset proves nothing about a local partition. Two directed tests and the fault `stall` now fail without them.

**Found by making the simulation add partitions without notice.** A sender can use a new partition at once, and the gateway listed the
partitions once a second. A short window then waited for all *known* partitions, and was covered without a reading. It now also waits for a
listing that was requested after the row arrived.

## Measurements

`python -m benchmarks.ingestion.kafka_shards`: 2 million readings/s from one broker, five gateways, five placers and 60 workers, on a shared
32-core machine with a load average of 16 to 60. Each row is one run, without a wrong result. A simulated partition leaves the gateway's link to the broker intact.

| Workload, and what fails | LCS of a crash; pause; partition | Of the three returns |
|---|---|---|
| Reference, the root's power domain | 0; 0; 0 | 0 |
| The same with `--seed 5 --partitions 16 --phases 0.3` | 0; 0; 0 | 0 |
| `--utilization 0.5 --second-domain` | 0; 0; 0 | 0 |
| `--workload fast`, the root's power domain, before the three changes below | 0.16; 0.02; 0.23 | 0; 0.04; 0 |
| `--workload fast --aggregates-only --target gateway:1`, before them | 0.04; 0.03; 0 | 0; 0; 0.01 |
| The same, after the first | 0.02; 0; 0 | 0.23; 0; 0 |
| The same, after all | 0; 0; 0 | 0 |

With 100 ms windows, a successor's replay of 5 s cost the shards of which it was the only owner:

1. All partitions share librdkafka's queue of 64 MB, so live messages waited behind the replay. The queue now follows the deadline, and is 4 MB at 250 ms.
2. The replay's lag looked like a backlog, so the gateway shed partitions. A replayed stream now counts as catching up.
3. A readmitted partition waited up to 1 s for the next listing. It now asks for its position at once.

The runs are too few and too noisy to give each change's own gain.

**CPU time** of one gateway with Arrow, 40,000 sources and four partitions, in single runs beside a bare consumer that only looks up and sums: 144 against 52 ns per
reading at 2 million readings/s, which misses the target of 2.5 times, and 104 against 45 ns at 6 million. In an earlier profile a third was the producer's insertion.
Keeping a series' open window in 16 bytes instead of 64 took the binding alone from 8 to 6 ns.

**Overload** misses its targets of 90% and 70%. With a fifth of a core, Arrow at 2.6 and 5.2 million readings/s got 0.31 and 0.18 of the best value for an
estimated saturation rate of 1.3 million, and full coverage returned in the third window after each. The search for that rate failed on the busy machine. In a JSON run
whose workers' cores were saturated too, coverage was still a third 6 s after the overload; its cause was not isolated. Fetching and decoding a shed reading costs
over half as much as using it, so only whole partitions can be shed cheaply: see [gateway-overload.md](gateway-overload.md).

**Avro and Protobuf** take 5 to 6 and 14 to 28 µs for a message with one reading, without the consumer. Each record becomes a Python object and then JSON, so that
mappings exist once. They were tested with the registry client's serializers and a stand-in for the registry.

## Limits

- Until the last split, 330 s after partitions were added, one pair of gateways may read the whole topic. Keys that move later, or for
  another reason, leave the groups merged until partitions are added again or all owners restart together.
- Each owner sends its table of sources to each other owner, so the start of `n` gateways moves `n²` tables.

## Detailed rules at 5b4ba9f

The manual stated these until it was reduced to what a user can rely on.

### Shards

A connector has `shards` (default 24) with `replicas` owners each (default 2). A group belongs to the shard whose index is its lowest
partition modulo `shards`. So a shard can be empty, and a topic without keys is read whole by the owners of one shard.

The owners tell each other, over their peer links, which sources they have seen in which partition and how far they have read. None of
the following needs a restart, and only the first needs the placers.

| Event | Effect |
|---|---|
| An owner fails | The other owner continues. The successor replays the open windows, so with `replicas: 1` only those that are due before it has caught up are lost |
| A source appears in a second shard | The two groups merge. The owners of the merged group's shard replay the partitions that they gain, and the others stop reading theirs |
| Partitions are added | Moved keys merge their groups, often all of them. The groups are split again after 15 s, 60 s and 330 s, each time with a replay |
| A watermark names sources of another shard | It is passed to their owners |
| A pipeline of the connector is deployed | Every owner replays the open windows |
| No owner of a shard can be heard | New sources, and windows that wait for all partitions, are not covered in any shard |
