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

## Limits

- A bound source without a `rate` can be sealed before the news of its first reading in another shard arrives. While the two shards'
  owners cannot hear each other even through a worker, that lasts: the first keeps covering it from its own partition. A `rate` excludes both.
- Until the last split, 330 s after partitions were added, one pair of gateways may read the whole topic. Keys that move later, or for
  another reason, leave the groups merged until partitions are added again or all owners restart together.
- Each owner sends its table of sources to each other owner, so the start of `n` gateways moves `n²` tables.
