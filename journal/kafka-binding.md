# Binding Kafka sources to partitions

## Problem

Kafka orders messages only within a partition. The sealer closes a source's window at the first reading past its end, so with a topic
without keys, a broker's pause of 0.6 s left about 40 of 50 readings at coverage 1.0 ([W120](bugs/W120-kafka-unkeyed-topic.md)). A
gateway's start had the same race without any fault, because it replays one partition before another.

Waiting for every partition would be right, but would make one broker's outage cost every source of a keyed topic (H34, H35).

## Design

`connectors/kafka/binding.py` holds back each row that could seal a window, until the partitions that may have readings of that window
have been read up to the row's arrival. `progress.py` proves that. Neither performs I/O. Its docstring
lists which partitions a row waits for.

| Choice | Alternative | Reason |
|---|---|---|
| Hold rows before the producer | A limit on sealing, inside the sealer | The sealer stays the same for every input, and gets rows that a gateway with one partition of a group could forward later |
| Compare a partition's read position with the row's *arrival* | The newest timestamp in the partition | One sender's timestamps say nothing about another's that lags, and an idle partition has none |
| The same | The newest timestamp of each source in each partition | It needs sources × partitions entries. A sticky partitioner leaves most of them stale, so the proof for idle partitions is needed anyway |
| State for each source and metric | For each source | One metric's sender would release the rows of another's that lags |
| Groups never split | A timeout | A sticky partitioner can return to a partition after any time. After a topic gains partitions, its groups merge until the gateways restart |

[kafka-shards.md](kafka-shards.md) divides the groups among gateways.

## What a fetch proves

An empty fetch at the high watermark would prove that an idle partition has been read, at no cost. librdkafka does not pass it on:
`rdkafka_fetcher.c` raises `PARTITION_EOF` only once for each offset, and the cached watermark has no time. So the gateway sends ListOffsets
requests, with one client for each broker, and waits until the consumer's position reaches the answer.

- The request uses `read_uncommitted`. With the consumer's level it returns the last stable offset, which hides acknowledged messages
  behind another producer's open transaction.
- The position comes from the library, not from the last message. Transaction markers and aborted messages have offsets that no poll returns.
- An answer does not prove that a *sent* message has been appended. It counts for the time 5% of the deadline, at most 100 ms, before its request.
- A broker that resumes can answer before it appends its queued messages, and a sender's retries back off. So answers do not count for
  as long as the outage took, at most 1 s.

**Wrong guess.** At first a leader was asked only while a row waited for it. The simulation then truncated a window: a pause of 400 ms
ended 60 ms after the wait began, so it looked like no outage. A partition that was awaited in the last 2 minutes is now also asked every 100 ms.

## What cannot be known

**A source's first reading in another, stalled partition.** Nothing that the gateway has read distinguishes that from a source that
skipped a reading. The first design let every bound source ignore the partitions outside its group, unless its window had fewer readings than
usual for a declared `rate`. A source without a rate could then be covered without that reading. A sticky partitioner makes this ordinary: it
keeps a slow sender on one partition for many windows, and then picks another.

So a window now ignores other partitions only on evidence about its sender:

| The source | Evidence | Otherwise |
|---|---|---|
| Each source of its partition has had one constant message key, and that partition is alone in its group | A partitioner maps a key to one partition. If the key moves, the row that seals the window arrives in the new partition, which merges the groups | |
| It has a `rate` | The window has the declared count, and as many readings as any earlier one | It waits for all partitions |
| Neither | None | It waits for all partitions, and for a listing of them |

With a key and a rate, a window with fewer readings than usual still waits for all. "Usual" starts at the declared count, halves its distance to each
lower count, and rises by 1/64, so a slow source is not uncovered by an unrelated broker's outage.

| Rejected | Reason |
|---|---|
| Every source without a rate waits for all | One broker's outage would uncover every such source of a keyed topic |
| An observed rate | It says nothing about an irregular source's next window |
| Any key counts | A review found the hole: with a random key in each message, and the other partition stalled from the start, every window was covered from half of its readings |
| A key for each source | Messages are decoded together, so a reading's message is unknown. `keys.py` decodes only the last message with a new key alone, and marks the whole partition |

The cost falls on a sender that picks partitions by number, with no key and no rate: any broker's outage now uncovers its sources. Any constant key restores that.
With the three new rules removed, 12 cases (before those with changing keys were added) of `test_binding.py`, `test_tracker.py` and `test_feed.py` fail.

What remains is a sender that contradicts the evidence during a stall. It uses a second key for a source for the first time, and returns to the first
within the window; or its first reading in a new partition is also beyond the source's rate and every earlier count.

**A sender that cannot reach one partition, while the gateway can.** That partition looks idle. Its readings are acknowledged only after
the seal, and are counted as `late`. Refusing to cover a short window while a partition of its group is idle would close this for sources
with a rate, but would uncover a slow source behind a sticky partitioner without any fault. `min_completeness` leaves that choice to the user.

A partition that had been added less than a second earlier used to be a third case. Waiting for all partitions now includes a new listing.

## Cost

`python -m benchmarks.ingestion.ingest CASE --senders 2 --clusters 2 --duration 8`, alternating with 5ea35c4 on four cores of a busy,
shared machine. The figures are the gateway's cores. The new version also has membership, claims and a changed sealer. Every run had LCS 0 and no wrong result.

| Case | 5ea35c4 | With the binding |
|---|---|---|
| `kafka-json`, 2 million readings/s | 0.60, 0.62, 0.61 | 0.61, 0.66, 0.66 |
| `kafka-json --rate 500000` | 0.23, 0.22, 0.20 | **0.27**, 0.23, **0.25** |
| `kafka-json-small`, 20,000 messages/s | 0.15, 0.13, 0.13 | 0.14, **0.16**, **0.15** |

The bold runs miss the target of 10%. The binding alone takes 8 to 11 ns per reading for 40,000 sources, which is 0.005 cores at 500,000
readings/s. The other 0.02 cores do not seem to grow with the rate; their cause was not isolated.

With each message sent to a random partition, one run of 12 s at 2 million readings/s took 0.67 cores, with LCS 0 and no wrong result. Its
median latency was 265 ms, against 171 to 174 ms with keys.

## Detailed rules at 5b4ba9f

The manual stated these until it was reduced to what a user can rely on.

### Partitions

Key the messages by source if you can: a broker's outage then affects only the sources of its partitions. A topic without keys works
too. Partitions in which one source has had readings form a *group*.

A window is sealed only once certain other partitions have been read to their end. The gateway asks their leaders for that end, so an idle
partition blocks nothing. The wait takes about 0.1 s; if it outlasts the deadline, the source is not covered.

| The source or window | Waits for |
|---|---|
| A source in one partition | No other |
| A source in a group | The group's partitions |
| A source's first window at this gateway | All partitions. A source in one partition ignores those that stall for 45% of the deadline, or 3 s, unless no owner of their shard reports |
| A window with fewer readings than usual, if the source has a `rate` | All partitions |
| A watermark from outside the source's group | All partitions |

Two cases can leave a covered window without a reading, which is then counted as `late`:

- A source without a `rate` sends to a partition outside its group for the first time, and that partition is stalled, or the news of it reaches the source's owner only after the seal.
- A sender cannot reach one of its partitions for longer than `allowed_lateness_ms`, while it reaches another and the gateway reaches both.

`min_completeness = 1` excludes both for sources with a `rate`. A group also waits for open transactions, so its results can take two
commit intervals.
