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

## Restoring the protection in steps

**Problem.** The small repair left a worst case of 7 to 37% until a rebalance. That needs 2 s without overload, a search of 2 s and a preparation of 5 s, and any membership
change cancels it. At full size one cluster's eviction and return kept a pair unprotected for 14 s, and the next pause cost 0.17 LCS. With gateways no rebalance ran.

**Design.** The adjustment that follows every epoch now comes after 0.6 s, and takes one *step*: the annealer runs for 150 sweeps with the primaries fixed and a price on each new
link, which a controller raises while there are over 500. A step is an epoch, so another adjustment follows it, until none gains 1.5 points. Steps keep no state, so a membership
change cancels at most one search of 0.25 s, and they do not wait for an overload to end. The rebalance follows them.

Fast workload at full size, three seeds, computed from placements. One step takes about 0.85 s.

| Worst case | After the repair of the root's domain | First step | Last step | After the domain's return: first step; last | Steps, down; returned |
|---|---|---|---|---|---|
| 70% utilization | 24 to 34 | 61 to 65 | 69 to 72 | 76 to 79; 87 to 88 | 3 to 4; 3 |
| The same again, with no rebalance between | 26 to 49 | 66 to 69 | 73 to 75 | 79 to 80; 79 to 82 | 3 to 4; 1 to 2 |
| 70%, machine resources | 27 to 51 | 58 to 70 | 66 to 74 | 73 to 79; 82 to 88 | 3 to 4; 2 to 4 |
| 50% | 9 to 24 | 54 to 62 | 90 to 92 | 94 to 95; 96 to 97 | 7 to 9; 2 |
| 85% | 0 | None fits | 0 | 61 to 67; 76 to 81 | 0; 2 to 4 |

At 70% a step opens 290 to 460 links between processes. At most 11 of them end in the primary root's cluster, against up to 74 in the repair. A rebalance opens 2,000.
The standby root's cluster gets up to 230 in the first step, and up to 380 when a pipeline has no copy at all.
Small, with three faults 9 s apart, had 9 steps, which lost nothing. The second and third faults came before any rebalance, and their lowest windows were 92 and 91%.

| Tried | Result |
|---|---|
| Steps that may move primaries | 80 with the domain down, and 90 after four steps of its return, with 60 to 150 moves each. Not taken: a moved primary can lose a window to a cut link or a slow worker, and a copy cannot. |
| 1,000 links in a step | 71 after the first, not 65 |
| 400 sweeps | No gain, in 2.5 times the time |
| A price that changes by a constant factor | It overshot to 750 to 900 links, and the rejected step ended the sequence at 62 to 75. It is now proportional to the excess, and the last pair within the limit replaces one above it. |
| The primary's risks as constraints | Their constant and overstated losses raised the level below which the standby has no gradient. They are omitted. |
| Sides from the primary's losses, not from the running copies | 51 after the first step |
| Opening a copy's links slowly in the data plane, so that one commit could start all | Not built. A producer's rows are acknowledged, so `flush` would wait for those links. |

On 16 seeds at 70%, the steps ended at 65 to 77 with the domain down, and at 84 to 89 after its return.

**Through gateways, steps cost coverage.** On 38 VMs at half size, with five C37.118 gateways that shared their VMs with roots, a step cost up to 0.09 LCS: one gateway sent its rows
100 to 200 ms late for about four windows. With the gateways on their own hosts, a step cost at most 0.011, apart from one on a host that was evicted afterwards. So with gateways a
leaf's copy counts as three links. Computed, that lowers a step's new links from the senders from up to 160 to 100, and takes four or five steps after a return, not three.
A weight of 6 gave 70 links and up to nine steps. Neither was measured on VMs.

A standby that the repair left cold, because its cluster was full, used to stay there until a rebalance. It may now move.
The first version committed an adjustment every 0.65 s in a fleet with only aggregates, whose epochs have no terms.

1,213 random schedules had no violation: 341 `--overlapping`, 431 `--fast` and 441 with `--standby-epoch always`.

## Updates

Of 48 simulated updates, 17 lost part or all of a window. In 200 further ones, with five kinds of input, only those that changed the sources or the metrics lost anything.

| Update | Loss | Cause |
|---|---|---|
| Reorders the sources or the operators, or regroups the leaves | None | |
| Adds a source | Its value, in the window in progress | Its earlier readings in that window were refused as unknown |
| Adds a metric | The window in progress | Likewise, so the new version must not cover it. The producer has only the new row format, so the old version cannot. |
| Removes a metric | The window in progress | The producer discards its open windows when the row format changes. Converting the rows would avoid that; not built. |

A sender whose clock is ahead loses every window for which it had sent readings, up to nine here. Projecting the open windows onto the old version would save most of them. But the old
commit drains only the windows that had started at its workers, which activate before the producer, and it knows no later fence.

## What failed

- **Restoring protection without moving the primary,** right after a join, so that no link needs preparing. It reached 84 to 88 at 70% and fell with each fault,
  because the primary stays in four domains. A second rebalance was needed anyway.
- **Starting the new copies in the preparation epoch.** It gave 82 to 85 five seconds earlier. But it opened 1,000 to 1,300 links at once, and one of two such
  commits at full size lost 0.18. The preparation now only announces them.
- **Leaving the displaced districts unassigned in the standby epoch.** The worst case was as low as with sharing them, and each later commit changed the set.
- **Sharing every displaced copy.** A small pipeline then lost its whole standby epoch with one domain, although the copies fitted.

## Open

- Any membership change still cancels a rebalance, without which the worst case stays at 84 to 89 after one fault of a root's domain, and at 79 to 82 after two.
- With two clusters in a domain, a pause takes 0.49 to 0.56 s until a full result, and a crash 0.07 to 0.18. At a deadline that no repair meets, a worker's own probe timeout is
  0.7 s, of which each of a domain's n clusters gets 1/n. The standby epoch has 98.7% meanwhile, for an LCS of 0.004.
- At 85% utilization a domain's loss sheds, and the rebalance then moves 1,600 to 1,900 operators for a worst case of 33 to 37.
- With `repair = false` nothing rebalances, so lost copies return only with a deployment.
- In a full fleet the classifiers' standbys are allocated before the root's copy, which can leave the first output unprotected until the rebalance.
