# Both epochs of a commit in the data plane

## Problem

The [joint solver](joint-solver.md) gives two assignments. Both must run from the same rows, a shared operator must be computed once, and no result
may mix them. The surviving epoch must then stay on time while the repair starts around it.

## Design

| Question | Choice | Alternative, and why not |
|---|---|---|
| Storage | One record for each commit, with `secondary_slots`. Every such record advances the number by 2, an ownership epoch too. | Two records double the digests, signatures and feeds, and a node could hold half of a commit. With a step of 1 for ownership epochs, `commit_epoch` could decrease. |
| Execution | One graph of *instances*: the copies are appended to the operators. The compiler, kernels, decoder and router apply unchanged, and a frame carries both epochs. | A table for each epoch was half built. It computes a shared operator twice and sends it twice, even to one worker. |
| No mixing | By construction: a copy reads only copies and shared instances | A tag on each record, checked in the kernel |
| Choice of result | The first complete one, or else the better at the release time. A COMPLETE stage ends the wait unless the other epoch may cover more. | Waiting for both makes the latency the slower epoch's. |

A shared operator with a copied consumer has two consumers, so it is not fused. With 1,200 workers each has two or three leaves, and little is lost.

The property test draws a second assignment for 80 seeds, and compares each epoch's outputs and host inputs with a naive computation of that epoch alone.

## Cost without a fault

`python -m benchmarks.main_job fast --standby-epoch never|always -- --producers 8 --tls --round-trip-ms 20`, on 32 idle cores, one run each. The timers that delay the links
are in these figures, and 1,200 workers saturated that machine with either setting.

| Workers | Cores, never; always | Median latency, ms | Frames per window |
|---|---|---|---|
| 60 | 2.85; 5.06 | 55; 59 | 667; 1,791 |
| 300 | 6.96; 11.47 | 65; 75 | 1,110; 2,656 |

The CPU time is within the target of twice. **"No added latency" is missed,** by 4 and 10 ms. A pair has more edges between clusters; that cause was not isolated.

## The repair made the survivor late

The first run at full size, on 70 VMs, lost 0.16 to 0.30 coverage-seconds for each fault, with windows of 14 to 29%. The guess was that an activation dropped the old commit's
partials. The traces showed that nothing was dropped. There were four causes.

| Cause | Evidence | Change |
|---|---|---|
| A result that lacks a dead input leaves at the last moment | The root's worker had all live inputs at 128 ms, and flushed at 183, because the wave allowed a link for each level that was local | The first of the two final waves follows the links that a node's inputs cross |
| The old commit still waits for dead workers during the activation | Its timed flushes missed their consumers' waves when each level stalled for 30 to 70 ms | At the activation it counts removed workers as reported, so its records flow without timers |
| The new commit recomputes the open windows | 6,700 further frames, of which the surviving root's VM gets hundreds, beside 20 activations and the handshakes. Those results were late or under 30%. | With `surviving_pipelines`, it skips the windows that are due within 15 round trips |
| The workers disagree about the round trip, and so about the waves | At 20 ms, estimates from 0 to 174 ms. The large ones came from links that opened during an activation, and 0 from workers with only local consumers. | A link raises the estimate only after five samples, and a request tells its receiver the link's round trip. The estimates were then 21 to 31 ms, apart from the start. |

Skipping costs a window or two of the survivor's loss where the recomputation would have been on time. On loopback 15 round trips are negligible, so nothing is skipped there.

With 30 workers and 3 placers on 4 cores of a busy machine, TLS and 20 ms. Each run has a partition, a pause and a partition of the root's domain. The machine's other load varied, so
single changes cannot be ranked from this.

| Code | Lost coverage-seconds | Lowest on-time window |
|---|---|---|
| The first three changes; the skip needed 80% of each output's sources | 0.034, 0.037, 0.203; 0.037, 0.036, 0.094 | 44%; 39% |
| Also the round trips | 0.228, 0.218, 0.061 | 0 |
| Also a threshold of 50% | **0.034, 0.034, 0.038** | 91% |

**The threshold of 80% was a wrong guess.** It counts sources, while copies follow value. In the second row it was met in none of the three repairs.

**The target of 0.02 is missed.** Each window until the repair loses 8.5%, and the commit came 330 to 370 ms after the fault. A pause of the root's cluster for 0.3 to 0.4 s lost 0.010 to 0.015, with no repair.
With round trips of 40 ms, a crash lost 0.017 and a partition 0.043, and the root had no window below 91%.

**At full size the first three changes were not enough:** 0.10, 0.50 and 0.24. The skip applied, and the surviving root's VM received no more frames than at rest. But its 20 workers keep its
4 cores 55% busy, and after the activation all of them read their links up to 130 ms late, for 0.6 s. In a profile of a small fleet, the root's cluster used 44% more CPU time in the 0.8 s after a repair,
and each of its workers opened about ten links. So a repair must open few links.

## Incomplete results came at the last moment

At full size the classifiers lost up to 0.2 LCS in a fault, where the root lost 0.02 to 0.03. In a small fleet, each of their missing windows was one whose last 60 ms met the repair's activation.
Every window of an outage waited for the dead inputs at each level, and a classifier's input came 169 to 212 ms after the window's end, of 225.

An input is now *suspected* once it has missed a flush, or its worker's link has closed, or its worker is removed. It counts as reported until it arrives again. That replaces the rule for removed workers.

The simulator, with 20 workers, five levels and 20 ms. The root's domain pauses, and these are the times at which the subscriber has the classifier's best candidate:

| ms after the window's end | Before the fault | First window | Second | Third |
|---|---|---|---|---|
| Before | 58 | 187 | 187 | 185 |
| Suspected from the next window on | 58 | 188 | 64 | 71 |
| Also in the window of the flush | 53 | 160 | 65 | 59 |

| Record frames per window, with each row frame delayed by | 0 to 10 ms | 0 to 110 | 30 to 150 | 80 to 200 |
|---|---|---|---|---|
| Before | 43.0 | 45.3 | 59.0 | 67.2 |
| From the next window on | 43.0 | 45.5 | 59.6 | 66.7 |
| Also in that window | 43.1 | 48.0 | 61.5 | 69.8 |

Four alternating runs on real processes showed nothing: other load had saturated their cores, and both versions lost 2 to 3 LCS. A lighter fleet, of 15 workers with 3,000 sources and no TLS,
ran three alternating pairs on four shared cores. Each run had a crash, two pauses and a partition of the root's domain, and no violation.

| LCS of the four faults together | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| The four classifiers, before | 0.09 to 0.15 | 0.35 to 0.41 | 0.18 to 0.41 |
| With suspected inputs | 0.16 | 0.15 to 0.24 | 0.10 to 0.20 |
| The root: before; after | 0.135; 0.138 | 0.195; 0.165 | 0.311; 0.154 |

That is a mean of 0.068 and 0.040 for a classifier and a fault, but one pair of the three favors the old code. It was not measured at full size.

## Activation

CPU time of one worker for a repair, with warm caches:

| Workload | Before, ms | Fusing only the worker's neighborhood, and reading only its own sources |
|---|---|---|
| Fast, one epoch | 1.14 | 1.01 |
| Fast, with a standby epoch | 2.53 | 2.20 |
| Tenfold | 7.78 | 5.94 |

## Not built

- **Dropping copies when a worker is late.** A worker cannot know that the primary's root is alive, so it might drop the only epoch that delivers. Copies yield only in the placer.
- **One record for two commits.** An operator whose whole subtree keeps its workers sends the same record in both. Naming records by that subtree would halve the frames of the one window
  that both still compute.
- **Fewer alternate routes to dead workers.** A cut link to a shared leaf needs them as before. The traces did not show them as a cause, and they were not measured apart.
