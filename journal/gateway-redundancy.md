# Gateway redundancy and repeated input

A gateway may fail with a power domain, senders retry, and no reading may count twice.

| Problem | Chosen | Rejected, without measurement |
|---|---|---|
| A gateway fails | Both gateways get every reading, and the leaf keeps one copy | Failover: the second gateway has not seen the start of the open window |
| HTTP retry, or a Kafka producer without idempotence | A digest of each body, kept for as long as its readings could be accepted | An idempotency key: a sender that omits it gets wrong results. Increasing timestamps: refuses valid out-of-order readings |
| A concentrator repeats frames, or two carry one station | Increasing timestamps for each source and metric; future-dated frames are removed first | A digest: two concentrators frame the same measurement differently |
| Kafka partitions | Every gateway reads all, from a start time | A consumer group: a rebalance splits a window between gateways |
| Resuming results | The event id is the window's end | A sequence number, which is valid on one process only |

One bug was found by the restart test. A new subscription receives the windows that are not yet due, so they were both
archived and buffered, and a resumed stream sent them twice. `test_windows_that_are_both_archived_and_buffered_are_sent_once`
covers it.

## One gateway fails with the root's power domain

`python -m benchmarks.redundant_gateways`: 2 million readings/s, 60 workers, 5 placers, on a shared 32-core VM. These are
all the runs. None of their 787 results was wrong.

| Run | Load average at the end | Faults with LCS 0 | Other faults | Losses while a domain returned |
|---|---|---|---|---|
| Seed 1 | 163 | 6 of 6 | | 0.04, 0.31 |
| Seed 2 | 135 | 13 of 15 | 0.56, 12.4 | 0.26 |
| Seed 2 again | 53 | 15 of 15 | | none |

The loss of 12.4 began four seconds after a pause, when the repair had been committed and four windows had been complete.
The sources were `silent`, in multiples of one sender's share, and the placers lost their leader in the same second.
That suggests CPU starvation of the surviving gateway or of the senders, but it is not proved, and no fix for it separates
the second run from the third. The benchmark now prints, for each lossy window, how long those processes waited for a core.

## Detailed rules at 5b4ba9f

The manual stated these until it was reduced to what a user can rely on.

### Redundancy

Run gateways in different power domains, and keep each under about 60% of a core. Members also accept every reading twice without
`?redundant=true`. For the first seconds after one returns, the other then needs about a quarter more CPU time.

| Input | Each reading goes to | The loss of a gateway |
|---|---|---|
| HTTP | Any member | Delays answers until the next epoch |
| HTTP with `?redundant=true` | Each of two or more gateways, through independent queues | Needs no epoch and no placer |
| Kafka, C37.118.2 | Each owner of the connector's shard, and each gateway whose file has the topic or a stream of the station | Needs no epoch and no placer |

In the last two rows, each gateway is a *replica* of its sources, and never forwards them. The first complete copy of a source's
window counts, and copies are never united. A copy of HTTP readings that is below its `rate`, or skips a regular reading, waits for a better one until
about half of the deadline. `?redundant=true`, on both `/readings` and `/watermark`, asserts that this gateway gets
**every** reading of the request's sources. Never use it behind a load balancer: a window would be covered with a part of its readings.
