# The joint solver for a primary and a standby epoch

Every figure here is computed from placements; none is from a running cluster. [standby-epoch.md](standby-epoch.md) has how a placer uses
`solver/joint/`, and the later changes to its objective, its move price and its repair.

## Problem

Until a repair ends, the loss of the root's domain leaves no result, and a repair does not fit a 250 ms deadline. A second
placement in the spare capacity needs no detection. A prototype for the reference tree alone kept 92.5% through any single
failure at 70% utilization, in 9 to 18 s. The targets were 96, 91 and 85% at 50, 70 and 85% utilization, in 5 s, for any DAG.

## Design

| Question | Choice | Alternative, and why not |
|---|---|---|
| Which epoch survives a failure? | Each risk is assigned to one epoch, its *side*, so that losses are sums. Short runs choose among the most balanced sides. | The minimum of both epochs gives no gradient while the other epoch's root is down. Not built. |
| How is a move scored in a DAG? | A risk's loss is the weight of its operators less that of its inner edges, so a move reads only its neighbours. That overstates a path that re-enters the risk. Candidates are compared exactly. | Unfolding paths, or a vector of all risks for each operator, costs a subtree or 77 to 617 numbers for each move. Not built. |
| Worst case and capacity | Rows of one augmented Lagrangian, as in the prototype, with a row for each cluster and resource, and for each pipeline and risk | |
| Machines | The instances of both epochs become the operators of one `Problem`, which `Packing` packs unchanged | |
| No refusal | The search starts from `greedy` with everything shared, and only ever replaces it with a valid pair | |
| Deadlines | Before each sweep every instance gets a due time, and an edge pays for the delay beyond the difference | Prices on late operators failed; see below |
| Upper bound | The spare capacity copies a fractional knapsack of leaves, each charged a share of the operators downstream. One of the k largest risks holds 1/k of the rest. | Without that charge it is 94.6% at 70%; with it, 93.4% |
| The pair's expected loss | All failure states up to 13 risks; above, 8,192 Latin hypercube samples | |

## Results

One core of an AMD EPYC, beside other load, with a time limit of 2 s. Tuning used seeds below 100; these are seeds 101 to 105.
A separate script that enumerates every path confirmed each worst case, each primary's loss and the `units` of both epochs.
For `mosaic`, with 10 million paths, it confirmed only the capacity. `tests/solver/joint/pairs.py` checked the machines.

    taskset -c 0 python -m benchmarks.placement.standby_epoch plan WORKLOAD ... --seeds 101

The rows of the first table came from workload files of another generator, passed as directories. All figures are percent.

| Reference | Worst case | Bound | Pair's loss | Primary's loss | One placement's loss | Seconds |
|---|---|---|---|---|---|---|
| 50% | 97.7–98.3 | 100 | 0.31 | 1.83 | 1.11 | 1.7 |
| 70% | 92.4–92.6 | 93.3–93.5 | 0.77 | 2.41 | 1.25 | 1.7–1.8 |
| 85% | 85.3–86.2 | 87.3–87.6 | 1.21 | 2.49 | 1.49 | 1.7–1.8 |
| 70%, regional | 91.4–92.2 | 93.3–93.5 | 0.77 | 2.31 | 1.27 | 1.7 |
| Tenfold, seed 101, 10 s limit | 92.4 | 93.4 | 1.61 | 3.15 | 1.37 | 10.5 |

**The primary alone loses 1.6 to 1.9 times as much as one placement,** and 2.3 times at tenfold, because both epochs need the reliable clusters and the
pair fills the unreliable ones. So a pair is worthwhile only while both epochs run. At 70% it has 2.2 times the edges between clusters.

| Seed 101 | Worst case | Bound | Pair's loss | Primary's loss | One placement's loss |
|---|---|---|---|---|---|
| `analytics` | 99.7 | 99.8 | 0.26 | 1.67 | 0.79 |
| `reference-resources` | 92.5 | 93.5 | 0.72 | 2.41 | 1.25 |
| `wide` | 93.6 | 93.9 | 0.41 | 1.56 | 0.90 |
| `large-clusters-fail` | 92.8 | 93.6 | 1.50 | 4.38 | 2.64 |
| `deep-random` | 91.9 | 93.9 | 1.15 | 3.26 | 1.53 |
| `deep-feeders` | 91.8 | 93.3 | 0.98 | 3.21 | 1.38 |
| `many-paths` | 91.8 | 93.1 | 1.06 | 2.78 | 1.46 |
| `binary` | 91.7 | 93.3 | 0.81 | 2.72 | 1.14 |
| `shared-leaves` | 90.9 | 93.0 | 0.99 | 3.16 | 1.21 |
| `deep-chains` | 88.6 | 94.9 | 1.13 | 3.31 | 1.22 |
| `regional` | 86.5 | 90.7 | 0.84 | 1.77 | 1.34 |
| `tight` | 80.3 | 82.1 | **1.97** | 2.71 | 1.79 |
| `skewed` | 99.8 | 99.9 | 0.14 | 1.26 | 0.72 |
| `forest`, `population`, `sweep`, `layers` | 100 | 100 | 0.43–1.06 | 1.27–2.95 | 0.89–1.62 |
| `mosaic` | 88.5 | 92.4 | 1.01 | 2.27 | 1.07 |
| `shuffle` | 87.2 | 94.2 | 1.29 | 4.35 | 1.43 |
| `mosaic-small` | 80.1 | 92.1 | **2.04** | 4.78 | 1.48 |
| `lanes` | 77.5 | 92.9 | **1.85** | 3.27 | 1.38 |
| `scatter` | 23.8 | 88.6 | **1.85** | 2.47 | 0.92 |

- In the bold rows and at tenfold, the pair's *expected* loss is above one placement's. The objective prefers the worst case and counts single failures only.
- The worst case is the first output's. `analytics` and the rows with 100% spend their spare capacity on it first.
- The bound is loose where leaves are indivisible. `scatter` has two leaves that feed every task, so neither can be copied and 25% is the limit.
- Workflows with large operators vary between runs: `shuffle` gave 91.6 and 87.2, and `deep-chains` 90.4 and 88.6.
- The time limit is soft. Scoring takes 0.7 s at tenfold, where a limit of 4 s gave 92.1% in 4.9 s.
- Against enumeration of all pairs, on 502 problems of up to 7 operators: every pair was valid, every figure exact and every bound
  above the optimum. Of the 234 with an optimum above 0, 227 reached it within 0.1 points. The worst miss was 69 points.
  The misses examined on tuning seeds needed a tight packing or a path that re-enters a risk.

With the clusters on a line, 200 ms of round trip from end to end, and seeds 101 to 103: a path limit of 80 ms was met three times,
at 92.0 to 92.2%. A limit of 60 ms was met twice, at 91.3 and 89.0%, and the third run reported its 62.7 ms.

### Repair and restoration

`standby_epoch repair reference-70`. No live operator of the better epoch moved, and nothing was shed.

| Failure | Repair | Next worst case, after the repair | Restored (bound) | Primary moves | New copies |
|---|---|---|---|---|---|
| A power domain | 4–13 ms | 59–71 | 79–81 (82–84) | 301–703 | 228–283 |
| A root's cluster, or another | 3–4 ms | 88–91 | 91–92 (93) | 8–140 | 101–195 |

After a domain's return, 230 to 593 moves restore 92.0 to 92.4%. With machine resources, restoration is weaker: on seed 1 it
reached 69 to 78% after a power domain, with up to 987 moves, and twice found nothing worth its moves.

## What each part gains alone

Means over the four reference variants and seeds 1 to 3, before the last change to the quench. Each is one run; repeats differ by about 0.1 points.

| Change | Worst case | Pair's loss | Primary's loss | Edges between clusters |
|---|---|---|---|---|
| None | 92.17 | 0.82 | 2.28 | 29% |
| Time limit 0.5 s, 1 s, 5 s | 92.00, 92.12, 92.07 | 0.88, 0.84, 0.81 | | |
| One candidate for the sides | 91.91 | 0.80 | 2.19 | 29% |
| The upper operators not separated at the start | 91.83 | 0.82 | 2.29 | 29% |
| No subtree moves | 91.72 | 0.85 | 2.29 | 36% |
| No temperature | 92.03 | 0.82 | 2.26 | 30% |
| Load penalty 0.01 to 0.03, not 0.0001 to 0.3 | 92.05 | 0.84 | 2.19 | 29% |
| Edge price 0, 0.05 (not 0.01) | 92.13, 91.67 | 0.82, 0.83 | 2.43, 2.09 | 72%, 18% |
| Own-loss price 0, 1, 4 (not 0.1) | 92.21, 91.69, 90.79 | 0.97, 0.79, 0.76 | 4.19, 1.92, 1.74 | 31%, 27%, 28% |

The multipliers do the work, and the temperature hardly matters. The wide range of the load penalty is for other shapes: it took
`deep-chains` from 81 to 88% and `lanes` from 62 to 81%. A penalty that stays low took `layers` from 85 to 64%.

After a power domain, a move price of 0.1, 0.3 and 1 restored 82.4, 81.5 and 75.2% with 714, 403 and 39 moves. It is 0.2.

## What failed

- **A price on the edges of late operators** that grew while they stayed late. It met an 80 ms limit in one of three runs, and that one had no standby.
  A price is the same for an edge with slack and one without; a due time is not.
- **Raising all load penalties together** in the quench. About one run in ten ended 0.5 to 1.4 points lower, down to 84.6% at 85% utilization, and the trace
  put the drop in the last sweeps. Overloaded clusters now stiffen first; the least of 36 runs was 85.7%. Two held-out runs still ended at 85.3%.
- **Reheating after the quench,** for those two. The mean of 45 runs went from 85.92 to 85.89%. Removed.
- **Only lowering a cluster's limits when its machines do not pack** gave 88.8% on `reference-resources`, and more attempts did not help. Repacking within each cluster first gives 92.0%.
- **A repair that dropped the standby.** Restoring protection after one cluster then started 1,200 copies. Keeping only those that still fit was hardly better when a root's
  cluster failed: one evicted upper operator takes every copy upstream with it. Upper copies now evict leaves' copies, and about 150 start.

## Detailed rules at 5b4ba9f

The manual stated these until it was reduced to what a user can rely on.

### Standby epoch

A repair across regions does not fit a deadline of 250 ms. So the spare capacity can run a second placement all the time, and a
subscriber takes each window from the better of the two epochs. An operator with the same worker and the same shared inputs in both runs
once; any other has a *copy*. Copies cost up to twice the workers' CPU time and frames.

| `standby_epoch` | A pipeline has one |
|---|---|
| `auto` (default) | If `deadline_ms` is below 500, copies fit, and they lower the loss |
| `always` | At any deadline, if copies fit and lower the loss. It also covers a failure while the placers are down. |
| `never` | Not at all |

The search puts the two upper trees in different domains, and copies the leaves with the most value per demand. It minimizes the worst and
the mean loss over all failures of one cluster or domain. Half of the worst case is the first output's loss, and half that of all outputs by
`weight`. It counts sources whose gateways would all fail too. It runs after any `--solver`, and ignores `target_coverage`. It takes 60% of
`--time-limit`; a placer gives it `solve_time_limit_s` per 1,500 operators, from one to four times that.

`plan --json` and each pipeline of `status --json` then have `standby_epoch`, and `what_if` and `until_repair` count the better epoch.

| Field | Meaning |
|---|---|
| `assignments` | The cluster of every operator, shared or copied |
| `worst_case_coverage` | Of the first output in the better epoch, over all failures of one cluster or domain. With several pipelines, `plan` has the least. |
| `expected_loss` | Of the better epoch, sampled above 13 clusters and domains. The top-level one is the primary's alone, which is up to twice that of a single placement. |

The reference workload's worst case is about 98, 92 and 86% at 50, 70 and 85% utilization. A pipeline that should have a standby epoch
`is_unprotected` while its worst case is below 50%.

- **Capacity.** Both epochs together fit every cluster and machine. Copies take only what the primaries and the other pipelines' warm standbys leave,
  so they cause no refusal and no shedding. A cluster's `load` includes them, as `standby_epoch_load`.
- **Deadlines.** A placer takes its median round trip to the workers for that between any two clusters, and to clients. The search then keeps each
  path within `deadline_ms`, and `missed_deadlines` of `status` names every pipeline, paired or not, with a path that is too long.
- **State.** The copy of an operator other than an aggregate is its warm standby. If that does not fit, the standby epoch lacks the operator.
  The pipeline's remaining standbys are warm only in the capacity that its copies leave.
- **Repair.** The epoch with the better surviving coverage becomes the primary, unless they are within 1%. Its live operators keep their
  workers, except to avoid shedding. Displaced copies are replaced where they fit. If they would open over 200 links, only
  those of the top of the tree are, and the epochs share the rest until the next rebalance. The history does not count
  an operator whose copy takes over as moved. A drain works the same way.
- **Restoration.** The next rebalance improves the pair where that is worth its moves. After a join it starts within 0.5 s. Its
  `preparation` epoch opens the links of both epochs.
