# The lower bound

## Problem

The first bound priced capacity and kept only each path's leaf and root. On the reference workload it gave 1.067%,
0.805% and 0.697% for seeds 1 to 3, against best known losses of 1.516%, 1.229% and 1.348%: ratios of 1.4 to 1.9. The
target was 1.25 within the solver's own second. The proofs are in [solver-guarantees.md](solver-guarantees.md).

Times here are from a shared, often overloaded machine. The bounds at 3,000 operators are converged values.

## What each part gains

The `root` output alone, as a percentage of its own weight:

| | Seed 1 | Seed 3 | `--regional` | 95% full |
|---|---|---|---|---|
| Closed form for each root cluster | 1.432 | 1.263 | 1.432 | 1.596 |
| One evaluation of the dynamic program at the closed form's prices | 1.457 | 1.287 | 1.507 | 1.637 |
| Prices converged | 1.482 | 1.310 | 1.539 | 1.661 |

All six outputs:

| | Seed 1 | Seed 3 | 95% full | `forest` | `shared-leaves` |
|---|---|---|---|---|---|
| Closed forms only (5 to 10 ms) | 1.337 | 1.143 | 1.461 | 0.916 | 1.027 |
| Dynamic program, no shared price | 1.380 | 1.183 | 1.517 | 0.992 | 1.052 |
| Shared price 0.5 × that of the joint relaxation | 1.427 | 1.258 | 1.604 | 1.079 | 1.124 |
| 0.75 × | 1.437 | 1.282 | 1.631 | 1.129 | 1.155 |
| **0.9 ×** | 1.438 | 1.291 | 1.641 | 1.144 | 1.162 |
| 1 × | 1.430 | 1.291 | 1.644 | 1.147 | 1.158 |
| 1.2 × | 1.400 | 1.261 | 1.601 | 1.132 | 1.112 |

The dynamic program was expected to matter most. It adds about 4%. Most of the gain is from separate prices for each
root cluster, which the closed form gets by sorting.

The obvious dynamic program, which charges each edge the risks that the input adds to its consumer's, is not a lower
bound: it charges twice for a domain that a path leaves and enters again. Hence the state is the highest rank so far.

## Price updates

Seed 1, `root` alone, best value after n steps:

| Method | 5 | 10 | 30 | 1,000 |
|---|---|---|---|---|
| Sign-based steps per cluster (Rprop) | 1.460 | 1.460 | 1.460 | 1.460 |
| Subgradient with momentum | 1.465 | 1.472 | 1.480 | 1.482 |
| Six quantile-matching steps, then subgradient | 1.461 | 1.468 | 1.481 | 1.482 |
| **Subgradient plus steps on prefixes of the ranks** | 1.473 | 1.477 | 1.481 | 1.482 |

With 600 clusters the step for single clusters was too large. After 40 steps, the root's share of the bound was 1.078%
with the full step, 1.090% with 0.3 of it and 1.095% with 0.1. It now shrinks with the cluster count.

## Ten times the size

A step takes 25 to 50 ms, so 5 s cannot visit 600 clusters for each of six outputs, and the shared price never paid off:
1.249% on one thread and 1.255% on four. Carrying each evaluation over to the less reliable clusters of the same
domains, together with the smaller step and the factor 0.75, gave 1.305% and 1.328%. These two changes were not measured
apart on the whole bound.

With one or two threads, the shared price overtakes the separate bound only at about the 5 s limit, so runs report either
1.26% or 1.31%. Four first-stage steps instead of ten, or a factor of 0.7, each reached 1.31% in 4.3 s on one thread where
the default did not. Neither helped `forest` or `shared-leaves` at this size, and neither was adopted.

At 3,000 operators four threads were slower than one (0.91 s against 0.46 s), because a step takes 0.5 ms and the threads
contend for the GIL between steps. A second thread starts only above a million operator-cluster pairs.

## Narrow graphs

The dynamic program can put a whole chain on one cluster, and balance the load only on average. Loss / bound for
depth-50 graphs on 60 clusters sized to the demand, two seeds each, with 2 s of `auto`:

| Graph | Dynamic program | With the cover bound |
|---|---|---|
| 1 chain, 30% full | 8.0, 6.4 | 1.9, 1.8 |
| 8 chains | 3.0, 3.5 | 1.7, 1.5 |
| 30 chains | 1.4, 1.5 | 1.5, 1.4 |
| 60 chains, uneven demands | 1.13, 1.10 | no gain |
| The same, 95% full | 1.21, 1.26 | no gain |
| 4 chains with a leaf at each stage | 1.6, 1.4 | no gain |

The columns are separate solver runs, whose losses differed by up to 12%, so part of these ratios is the solver's. The
cover bound first handled concavity only by putting the prices inside the exponential. On a 97% full fleet that gave
2.8% for a chain that must lose about 14%; the chord is the fix.

What remains is integrality: a chain that needs 1.4 clusters pays for two. Closing it needs a configuration LP with a
knapsack for each cluster, which was not built.

## Graphs with repeated fan-out and fan-in

Of 72 workflow instances, loss / bound exceeded 1.5 on four of eight `mosaic-small` and two of eight `layers`. Applied to
the solver's own placement, the program's charge was only 1.06 to 1.19 times too low on those. The rest is the relaxation:
with priced capacity, any fraction of the whole graph may sit on one cluster, so no path needs more than two clusters. The
real placements use 2.5 to 3.6.

| Loss / bound | `mosaic-small` 2, 3, 4, 6 | `layers` 1, 4 | Kept |
|---|---|---|---|
| Before | 1.64, 1.52, 1.58, 1.51 | 1.78, 1.64 | |
| Every output separate (1.2 to 1.8 s) | no change | 1.80, 1.52 | |
| The same, with 100 steps for the joint prices and a factor of 1 (2 to 6 s) | | 1.61, 1.47 | if the time limit allows; factor 0.9 |
| 12 gradient steps on the shared prices, minima smoothed by 3% | 1.64, 1.47, 1.56, not run | no time for a second step | |
| Smoothed by 1%, and each group's own prices offset the step | 1.60, 1.45, 1.55, 1.47 | | yes |
| All prices converged, for every output cluster (seconds to minutes) | 1.60, 1.44, 1.53, 1.52 | 1.54, not run | no: too slow |
| Restarts, by themselves | 1.60, 1.51, 1.54, 1.51 | 1.77, 1.63 | no |

A *restart* uses the fact that a large cone cannot stay on the cluster of its state: the path pays that cluster's own risk and
continues from state 0, and the part of the cone that fits there is refunded at the price difference. It needs a second
table to avoid charging a risk twice, and a knapsack bound for each cone. That was about 130 lines and twice the time per
step, for at most 2.5%, because the refund takes the densest part of the cone. Even with no refund, which is invalid,
`mosaic-small` 2 stayed at 1.58.

So this relaxation cannot reach 1.5 on every seed, at any prices. That needs a bound on the cut itself, such as a
configuration program over each cluster's contents, whose pricing is a densest-subgraph problem. It was not built.

With 179 groups, choosing the next one and summing the value took twice as long as the step. A heap and an array fixed that.

## Wrong bounds

Both were found before they were committed.

- The carry-over was applied to the evaluated cluster itself, which counted its own risk twice. Seed 1 gave 1.556%,
  above the best known placement.
- The joint relaxation started each output in state 0, and charged it for leaving a cluster that it was never on. The
  full-size results looked plausible. Enumeration of small problems showed bounds up to 1.85 times the optimum.

## `exact`

CPU seconds for four random trees of each size:

| | 8 operators, 4 clusters | 12 and 5 | 20 and 6 |
|---|---|---|---|
| One program | 0.10 to 0.40 | 0.60 to 1.31 | 0.83 to 6.8 |
| One per root cluster, pruned by the closed form | 0.05 to 0.15 | 0.02 to 0.63 | 1.05 to 5.5 |
| And no sub-MIP heuristics or restarts | 0.03 to 0.11 | 0.02 to 0.57 | 1.05 to 4.6 |
| **And no strong branching** | 0.03 to 0.13 | 0.01 to 0.37 | 0.44 to 1.35 |

SciPy's `milp` was tried as the only binding. It cannot pass these options (one raises an `AttributeError`). Without them,
and with the cutoff as a row, 6 of 12 trees with 12 or 20 operators took 2 to 5 times as long. All programs use `highspy`.
