# The promise check of 0.3.0

## Problem

Earlier checks found no wrong result, but judged availability in under a fifth of the windows. A model that wrote none of the system ported the
independent recorder and checker, which are kept outside the repository. They use the product only to run it, and to expand and name documents.

## What is checked

The cluster has 10 workers, 3 placers and 3 member gateways, and each pipeline about 68 sources with uneven rates. Sources arrive through exclusive, named and redundant producers, redundant HTTP,
a sender's own round robin, the manual's HAProxy section, a Kafka connector and a C37.118.2 connector.

| Promise | Evidence |
|---|---|
| Exact coverage, and no reading twice | The statistics equal those of every acknowledged or delivered reading of the covered sources, and of some whose outcome is unknown. Values are pseudo-random, so a sum identifies its readings. |
| Epochs survive and increase; changes are atomic | One chain of digests over all feeds, histories and replies, with both numbers of a commit |
| Capacity; no mixed epochs | Loads with copies and standbys; a result's cluster and paths in its own epoch |
| Repair within 10 s | From each detection to a client's sighting, and from the injection for 12 long faults |
| Order, streams, archive | Windows, `commit_epoch`, event IDs, gaps, and streamed against archived results |
| Analytics | The payloads of seven kinds, recomputed. Of `estimate` only `measured_total` and the order of its bounds; `oscillation` is not checked. |
| Alarms | Every webhook call agrees with a step signal, and each step in complete windows causes its change at the exact window |
| Availability | A source-window that was sealed within 40% of the deadline is in an on-time result, during at most one fault of workers. At 250 ms, the result has the value of the better epoch. |

The self-test corrupts a record in 28 ways, and each is reported. Not checked: classifiers' rates, held values, TLS, restores, faults of Kafka or a device, high rates, and the triggers of W3, W71 and W78.

## Runs

A *paired* schedule has one fault at a time, at least 4 s apart, with one admin change within 0.5 s of each. An *overlapping* one has two faults at a time, of 13 kinds, and three admin clients.

| Commit, cores | Deadline | Schedule | Faults | Results | Windows judged | With a loss |
|---|---|---|---|---|---|---|
| 254f520, 3 | 1 s | Paired | 24 | 1,560 | 223 of 245 | 1 |
| 254f520, 3 | 250 ms | Paired | 21 | 8,157 | 1,670 of 1,880 | 8 |
| a963ad6, 3 | 250 ms | Paired | 17 | 6,854 | 1,514 of 1,550 | 13 |
| e336c4b, 3 | 1 s, both epochs | Overlapping | 49 | 2,105 | 117 of 211 | 0 |
| 6d0da8f, 4 | 1 s, both epochs | Paired | 23 | 2,295 | 210 of 216 | 0 |
| 6d0da8f, 4 | 250 ms | Paired | 17 | 9,252 | 1,732 of 1,750 | 2 |
| 6d0da8f, 4 | 1 s, two pipelines | Overlapping | 55 | 7,841 | 125 of 457 | 0 |
| 6d0da8f, 4 | 250 ms | Overlapping | 43 | 7,948 | 442 of 1,610 | 21 |

Four further runs had two pipelines on three saturated cores, with 86 faults and 68,900 results. Their gateways shed sources for most of the time, and 171 of 2,373 judged windows had a loss, which was mostly not traced.
A window in which a gateway sheds is judged only for Python producers. That applies to 392, 75 and 6 windows of the second, third and seventh rows, and to all of the last.

**No statistic, coverage or payload was wrong** in 114,912 results, of which 14,801 were a standby epoch's. The longest time from a detection to a client was 3.2 s.

## Finds

| Entry | Explanation |
|---|---|
| A webhook's newest change said `clear` for an active alarm | **[W170](bugs/W170-webhook-order.md), fixed** |
| A webhook got `active`, `clear` and 0.13 s later `active`, while the condition held | **Open, seen once, without a test.** A partition of data links had reduced the coverage to about `min_coverage`, and a later report lacked the change. Probably a failover replaced its provisional window. The last state was right. |
| An alarm changed one window late, and with two different `since_ms` | During a failover; probably the same cause |
| Two windows lacked the device's sources after a gateway's crash | The other two gateways were drained, so the shard had one owner |
| 21 windows lacked one source | Its producer had reopened, and the placers had no majority for the claim |
| Single windows at 250 ms on three cores | Up to 10 ms late or without a few leaves, within 0.5 s of an epoch or a fault. Not traced further. |
| One window at 1 s lacked a producer's sources | Probably its claim, while a gateway was paused (W78's fence) |

## Corrections of the checker

Each followed a report, which the manual allows.

- A reading that is refused as `late` also shows that a producer has observed the next window's start.
- At 250 ms, a producer's first 2 s are not judged for availability, because its claim may be granted after the deadline.
- A new stream may begin with a `gap`, and a repeated change whose report has expired has no lists.

Three reports were read and dismissed: a gateway exits with 1 if it stops with undelivered windows; `for_ms` counts anew after an update of the alarm's metric; and one traceback came from editing the source during a run.
