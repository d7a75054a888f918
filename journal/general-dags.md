# Searching general DAGs

**Problem.** On graphs shaped like scientific workflows, `auto` with 1 s lost to `tree` on two of nine families, and on the
6,400-operator mosaic 5 s (2.87%) was worse than 1 s (2.71%). The annealer scores a move on the unfolded forest. With
millions of paths that forest is a noisy sample, and moving a hub rescans most of it.

## Design

To first order the loss is a sum over risks. One pass in each direction gives the share of an operator's paths that avoid
each risk, and from those the cost of every cluster for any group. A round draws random groups of co-located neighbours
and samples each group's cluster from the Gibbs distribution, at about 220 ns per operator.

## Changes

Mean excess over the best result seen, on nine families and the reference, three seeds each, for single runs of about 300
rounds. The machine was loaded, and repeats differ by up to a point. The best result improved meanwhile, so compare within
a row. The earlier search with 1 s on two cores was at 6.5 to 8.3%.

| Change | Before | After | Kept |
|---|---|---|---|
| Swaps | 3.7 | 2.4 (always tried) | yes |
| Groups in every round, not in 80% of them | 3.8 | 1.9 | yes |
| Groups up to 2 clusters, not 0.3 | 3.6 | 2.0 | yes |
| Initial penalty 0.05 and price step 0.6, not 0.2 and 0.25 | 2.5 | 1.6 | yes |
| The least important operators remove the last overloads | 1.8 to 3.0 | 1.4 to 2.0 | yes |
| Extra passes with growing penalties before that | 1.4 to 2.0 | 1.6 to 3.4 | no |
| Exact moves of coupled hubs | 2.3 to 4.0 | 1.9 to 2.4 | yes |
| Explicit SIMD vectors, time per operator and round | 400 to 600 ns | about 220 ns | yes |

With restarts and perturbations, 1 s was 0.6% above the best of 5 s runs on 14 hard instances (worst 1.6%), against 10% for
the earlier search.

## Wrong guesses

- **Bad runs looked like stuck hubs.** Tracing showed a good result until the last step, where removing an overload of 0.1%
  moved the operator of least value per demand: a large hub. One run went from 1.31% to 1.51%.
- **All hubs on one cluster looked right for the mosaic.** One band per power domain loses 1.76%, not 2.16%, but no local
  move gains until the other operators follow. Restarts now put weakly coupled hubs on separate clusters and hold them for
  eight rounds.
- **One search for all graphs.** On chains of depth 50 the heat bath was 1 to 3% worse than the forest search with
  coarsening, and on the reference 0.3 to 0.8%. Graphs that are nearly trees keep that search.

## Slow hosts and large graphs

With its two cores shared, 1 s on the 6,388-operator mosaic returned the greedy placement: 1.5 to 1.6 times the 10 s result.
A profile showed 0.57 s outside the search: ten scorings of 30 ms each, and 145 ms for the `tree` start. A short run then
no longer fitted, and only those separate the hubs. Above 10,000 edges per second of budget, the search now takes one
greedy order and no `tree` start, and it always makes a restart.

Mean excess in percent over one fixed 1.5 s result each, on 12 instances with three runs of 1 s, two cores, load average 45:

| Change, by itself | Before | After | Kept |
|---|---|---|---|
| Initial temperature 0.15, 0.35 or 0.8, not 0.07 | 0.26 | −0.15, −0.23, −0.16 | 0.25 |
| Short runs end at half of the budget, not at 0.68 | 0.05 | −0.19 | 0.55 |
| Short runs of at least 100 rounds, until 0.6 | 0.05 | −0.17 | 60 rounds |
| A minimum number of rounds in each phase, against stalls | 0.19 | 0.05 to 0.16 | no |
| A GIL switch interval of 0.2 ms (one run each) | −0.09 | 0.17 | no |
| No concurrent bound at all (one run each) | −0.09 | −0.51 | no |

Differences below about 0.2 are noise. The temperature mattered most on `sweep`, where cold runs stayed 2 to 3% above hot ones.

## The bound

On nine real workflow graphs from the `wfcommons` package, with synthetic demands and three inventories each, loss / bound
was 1.00 to 1.28. Those graphs were not used for tuning. The `layers` and `mosaic-small` families are harder, because the
relaxation may give each path its own copy of a shared operator. [The bound's entry](lower-bound.md) has the attempts.
