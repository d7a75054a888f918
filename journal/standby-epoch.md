# The placer's standby epoch

[joint-solver.md](joint-solver.md) has the search, and [standby-data-plane.md](standby-data-plane.md) how both epochs run. This is how a placer plans,
commits and repairs the pair. Worst cases are computed from placements, in percent. *Small* is the fast workload on 15 clusters with 30 workers, 450 operators,
TLS and 20 ms round trips, on 4 cores of a shared machine. Each of its figures is one run, with every result checked.

## Problem

The placer had a dozen paths to an epoch: deployments, repairs, joins, drains, handovers, adjustments and restores. Each had to stay valid with two epochs, and
none could refuse or shed because of the second.

## Design

| Question | Choice | Alternative, and why not |
|---|---|---|
| Where are copies allocated? | Last, in `assign_replicas`, which every path ends in. `retain_copies` keeps those that fit. | A pair in each path: each would need its own proof that copies yield. |
| Pipelines without a standby epoch | The ordinary solver places everything, with running pairs pinned. The pair search then pins the others. | A mask in the kernel; pinning already forces sharing. |
| Is the pair better? | The search starts from the single placement and must gain 0.2 points. | Comparing expected losses would deny `scatter` its 24% for a loss of 1.85 against 0.92%. |
| Which epoch continues? | The better one, by workers, if it gains over 1% | Any gain would promote every state's standby for one leaf's machine. |
| Round trips | The placer's own median, for every link | It measures none between clusters. So an asymmetric network is not modelled. |

`plan_pair`, `repair_pair` and `restore_protection` remain the offline interface with bounds. A placer calls their parts (`improve_pair`, `find_swapped`,
`retain_copies`), because its repair must also respect replicas and workers.

## What each change gains alone

| Change | Before | After |
|---|---|---|
| Half of the worst case is all outputs' loss: the worst classifier, 6 small seeds | 0, 26, 77, 83, 83, 84 | 83 to 86 |
| The same: the first output, reference at 70% | 91.9 to 92.6 | 92.3 to 92.5; with all outputs alone 91.8 to 92.4 |
| Standbys outside the standby epoch are warmed after its copies: `analytics` | 0 | 98.9 |
| The repair leaves room for the upper copies: domain failures after which classifiers have no copy | 2 of 4 | 0 of 4; still 2 of 4 with machine resources |
| Dropping copies that do not pack, as a second candidate: primary moves of a restoration with machine resources | 758 to 1,059 | 423 to 496 |
| A move's price of 0.3, not 0.2: the same, 200 operators, 6 seeds | 41 to 93, once no restoration | 29 to 64 |
| A prepared repair holds its replicas and copies: building the epoch | 11.3 ms | 2.9 ms |
| A repair restarts only the top copies: the standby's new links after a power domain | 950 to 1,200 | 100 to 440 |
| The same: the next worst case, until the rebalance, after the loss of a root's domain | 61 to 82 | **7 to 37** |

The last is a trade. At full size the handshakes of a new standby tree saturated the surviving root's host, which cost 0.10 to 0.50 LCS, where waiting costs
0.008 per window. After the loss of another domain the next worst case stays 61 to 80. The rebalance restores 78 to 81 while the domain is down, and 92 after its return.

## Running clusters

| Small, LCS | Crash | Pause | Workers' cores | Frames per window |
|---|---|---|---|---|
| 100/250 ms, one epoch | 0.07 | 0.27 | 0.77 | 127 |
| 100/250 ms, standby epoch | 0.017, 0.020 | **0.034, 0.026** | 1.35 | 299 |
| 100/500 ms, one epoch | 0, 0 | 0, 0.084 | 0.98 | 115 |
| The same without fallback links | 0.145, 0 | 0, 0.224 | 1.05 | 111 |
| 100/500 ms, standby epoch | 0.016 | 0.035 | 1.32 | 307 |
| 1 s, one epoch; without fallback links; `standby_budget` 0.2 | 0; 0; 0 | 0; 0; 0 | 0.45; 0.51; 0.48 | 105; 116; 115 |
| 1 s, standby epoch | 0 | 0 | 0.53 | 297 |

The runs with `standby_budget`, at 1 s and the first of each other row fell partly in a period of memory exhaustion on that machine.
A pause misses the target of 0.02: its repair is committed after 356 to 415 ms, so three or four windows have 91%. Classifiers lost up to 0.2 in a pause, against a
target of 0.05, and one lost a window in a rebalance. One further run at 100/500 ms lost 13.7 while another program exhausted the machine's memory.

A second power domain at 50% utilization cost 0.117 and 0.080 after 250 ms, and 0.063 and 0.039 after 2 s, for both faults together. None of these four lost a
root's domain first *and* so many copies that only the top ones restarted; that case falls back on the repair, and was not measured.
A fault, its return and the rebalance took four commits: failure, join, preparation and rebalance. An outage of over 5 s adds one or two.

- **`auto` stops below 500 ms.** From there a repair alone loses little or nothing, and the pair costs 2.7 times the frames.
- **`standby_budget` is deleted.** Since the array data plane its standbys received no readings, so it only reserved capacity.
- **Fallback links stay,** for pipelines without a standby epoch. Without them a crash at 1 s recovered in 350 ms, not 217, and the 500 ms runs lost more. A pair uses none.
- Contingency epochs were not built, so they were not measured with real round trips.

## From the agreement to the epoch

The 135 to 150 ms of [main-job-phases.md](main-job-phases.md), from the placers' logs of that run:

| ms | Crash | Pause |
|---|---|---|
| Waiting for the domain's other clusters; "agree" is the *first* failure | 66 | 16 |
| Building the epoch | 14 | 52: it came 1.0 s after a rebalance, so no repair was prepared |
| The store | 36 | 40 |
| Until the other placers send it | 35 | 26 |

Only the building was shortened. A preempted search also ends before its packing now.

## What failed

- **Restoring protection without moving the primary,** right after a join, so that no link needs preparing. It reached 84 to 88 at 70% and fell with each fault,
  because the primary stays in four domains. A second rebalance was needed anyway.
- **Starting the new copies in the preparation epoch.** It gave 82 to 85 five seconds earlier. But it opened 1,000 to 1,300 links at once, and one of two such
  commits at full size lost 0.18. The preparation now only announces them.
- **Leaving the displaced districts unassigned in the standby epoch.** The worst case was as low as with sharing them, and each later commit changed the set.
- **Sharing every displaced copy.** A small pipeline then lost its whole standby epoch with one domain, although the copies fitted.

## Open

- Any membership change cancels a rebalance's search or preparation, which take 6 to 9 s together at full size. In one run a cluster's eviction and return
  kept the pair unprotected for 14 s after a join, and the next pause cost 0.17. The crash and the partition of that run cost 0.021 and 0.026.
- At 85% utilization a domain's loss sheds, and the rebalance then moves 1,600 to 1,900 operators for a worst case of 33 to 37.
- With `repair = false` nothing rebalances, so lost copies return only with a deployment.
- In a full fleet the classifiers' standbys are allocated before the root's copy, which can leave the first output unprotected until the rebalance.
