# Coverage past saturation

## Problem

With ten workers confined to one core (`python -m benchmarks.saturation`, a shared machine, one run each), coverage did
not fall gradually. A worker reads its connections in order, so past saturation every batch that it reduces is about to
expire. Dropping expired batches does not help, because receiving the bytes is much of the cost.

| Million readings/s | Without a limit | With producer admission |
|---|---|---|
| 20 | 100% | not run |
| 31 | not run | 96.4% |
| 51 | 89.4% | 87.6% |
| 82 | 3.8%; 6 of 12 windows had no result | 61.3%; every window on time |

The second column covers windows 5 to 16, and the third windows 11 to 22, after the budgets have settled.

## First design: a budget per window

Workers acknowledge batches of 400 KB or more. Two slow windows in a row cut the producer's budget for that worker to
70%, and each prompt one raises it by 10%. The producer sends the sources with the most value per reading. At the
reference size a batch is about 20 KB, so the mechanism adds no message and cannot shed on jitter there.

It reacts when a batch takes half the deadline, so it gives up some coverage slightly before true saturation. A fleet
that is overloaded by many small batches is not protected by it; declared demands have to prevent that.

## Why the budget was not enough

At 51 million readings/s, only 9 to 12 of 12 windows were on time. Listing each window's coverage beside the epochs showed that
nearly every empty window followed an epoch, and that the overload itself caused the epochs:

1. A worker reads all of its connections concurrently, so a burst delays its probe replies, and it is falsely detected.
2. The busiest worker reports an overload first. It looked like a single bad machine, and was evicted.
3. Each of these epochs starts up to three rebalances.
4. Every epoch replays a window to workers that have no budget yet, and a budget needed two slow windows.

## Attempts

Windows on time are of all 22, from the moment at which the workers are confined. The first five rows are single runs on ten shared
cores, where the generators lag by up to 0.9 s. The others are three seeds on 32 idle cores.

| Attempt | 51 million/s | 81 million/s | 122 million/s | Outcome |
|---|---|---|---|---|
| Budget (85ae69d) | 22, 16 | 17 | | |
| A queue of 400 KB chunks in value order, before operators were fused | 13, 16 | 18 | | Rejected. Coverage was 32 to 46%: the workers made a summary per leaf group for each chunk |
| Budget, with prefixes and fusion (47db6dd) | 22 | 19 | | |
| The same, evicting only an outlier | 22 | 21 | | Kept. Rebalances still cut windows to 4% |
| Bytes in flight limited, without the outlier rule | 22 | 22 | | Evictions held coverage to 76% and 56% |
| Budget, with prefixes and fusion (f82ed06) | 20, 22, 22 | 19, 20, 22 | 13, 16, 19 | |
| Both changes and delayed rebalances; always limited, by the round trip (7e28ee2) | 22, 22, 22 | 22, 22, 22 | 22, 22, 22 | Rejected, see below |
| Limited only after a timeout, by the worker's timer delay (5946f47) | | 21, 22, 22 | 21, 21, 21 | A rebalance still emptied one window |
| Every link limited in an overload; rebalances wait for timer delays below 15 ms (e425d4b) | 22, 22, 22 | 21, 22, 22 | 19, 21, 21 | On a saturated link, 3 to 6 of 19 windows were empty |
| A drop renews the limit; a timed-out batch stays in flight (af2ff59, chosen) | 22, 22, 22 | 22, 18, 22 | 21, 19, 22 | |

The delay of rebalances was not measured by itself.

The best row is not the chosen one. It took a round trip 25 ms above the link's minimum as queueing, and an audit showed that
healthy workers then lose coverage: 0.43 after a route change from 20 to 50 ms, 0.76 with 60 ms of jitter, and 0.40 for a caller
that blocks its event loop. Only the worker can tell its own delay from the network's, so acknowledgements now carry it. All 26 of the
audit's modelled links have coverage 1.00, of which the budget achieved 21. An unbounded delay of rebalances was wrong too: it kept a
returned domain empty. The bound is 60 s.

## Result

Alternating with 85ae69d on 32 idle cores, seeds 301 to 303. The new commit also has prefixes and fusion. Every result was exact.

| Million readings/s | On time of the last 12, old | New | Of all 22, old | New | Coverage %, old | New | Epochs, old | New |
|---|---|---|---|---|---|---|---|---|
| 51 | 12, 12, 11 | 12, 12, 12 | 19, 20, 19 | 22, 22, 22 | 93, 93, 84 | 96, 98, 100 | 19, 13, 10 | 7, 4, 3 |
| 81 | 11, 11, 12 | 12, 12, 12 | 16, 16, 17 | 22, 18, 22 | 69, 69, 82 | 82, 81, 91 | 13, 12, 9 | 1, 12, 6 |
| 122 | 10, 4, 11 | 12, 12, 12 | 11, 4, 13 | 21, 19, 22 | 41, 15, 55 | 59, 64, 81 | 17, 27, 16 | 9, 13, 1 |

No probe timeout changed. The quiet period that groups failures rose from 4 to 12 ms, because the links of a crashed domain of two
clusters closed up to 6 ms apart and became two epochs. A prepared domain that is in no larger one skips it.

| Injection to commit (ms), 10 workers, seeds 211 to 213, both commits at once | Old | New |
|---|---|---|
| Crash of a domain | 32, 33, 47 | 30, 32, 52 |
| Crash of a machine | 29, 39, 46 | 44, 43, 80 |
| Pause of a domain | 89, 94, 93 | 81, 92, 86 |
| Pause of a machine | 206, 245, 230 | 250, 213, 238 |

## Open

- A sudden, large overload can still empty its first one to four windows, because the first is sent without a limit.
- False detections remain, and so does an eviction for a silent link after such an onset. They cut single windows to 13% or more.
- With a deadline of 200 ms and a round trip of 60 ms, one network stall costs about one window that the budget did not lose.
- Batches below 400 KB are still not limited.

## Slack for replay

`python -m benchmarks.replay_slack` pauses the root's power domain in mid-window. It divides each survivor's CPU time in the next
second by its steady CPU time on the repaired epoch. The table has the busier half of the survivors, for seeds 1 to 3.

| Fleet | Median | Worst worker |
|---|---|---|
| 60 workers, 2 million readings/s | 1.30, 1.28, 1.30 | 1.69, 1.75, 1.56 |
| 10 workers, 8 million readings/s | 1.38, 1.73, 1.56 | 1.55, 1.94, 1.77 |

So a full worker should use at most half a core. That is an extrapolation: these workers used at most 7% of one.
