# The tree approximation

## Problem

Zen (INFOCOM 2008) reports a 2-approximation for trees. Searches found only its abstract, on IBM Research's site and on
two indexes, so its algorithm and assumptions are unknown. `tree` needed its own guarantee, under overlapping failure
domains and unequal demands. The result and proofs are in [solver-guarantees.md](solver-guarantees.md).

## Options considered on paper

| Option | Outcome |
|---|---|
| A ratio against the optimum at equal capacity | Impossible with unequal demands unless P = NP: feasibility is bin packing. Hence the reserve. |
| Exact dynamic programming over load vectors | Exponential in the number of clusters. |
| Trunk on the root's cluster, whole branches by density | No ratio: a branch with one valuable leaf and many worthless ones wastes the best clusters. Kept as a heuristic. |
| Horn's order, one operator at a time | The height guarantee. The reserve is small because, in depth-first order, value lags the fractional optimum by only one path's demand. |
| Horn's order, grouped by geometric classes of loss | Ratio 4 with doubling classes, and e with the best offset. The reserve is much larger: on the reference workload, trunk and largest branch together are about one cluster. |
| The same, letting a group span two clusters | A smaller reserve, but 2e is worse than the height of the reference tree, 4. |

## Measurements

Expected loss in percent of the best candidate of each kind, seed 1, before any completion of unplaced operators:

| Workload | Height guarantee | Constant guarantee | No reserve, whole branches | No reserve, classes | `greedy` |
|---|---|---|---|---|---|
| Reference, seed 1 | 1.959 | none | 1.568 | 1.553 | 1.596 |
| `tight` | 2.151 | none | 1.850 | 1.798 | 1.872 |
| `skewed` | 0.657 | none | 0.780 | 0.618 | 0.784 |
| `wide` | 1.331 | 1.241 | 1.241 | 1.241 | 1.241 |
| `binary` | 2.110 | none | 1.683 | 1.492 | 1.674 |
| `deep-random` | 2.058 | none | 1.508 | 1.499 | 1.688 |
| `deep-feeders` | 1.751 | none | 1.798 | 1.768 | 1.577 |

"None" means that the inventory cannot spare the reserve for any δ, so that guarantee says nothing there.
The guaranteed candidates are rarely the best, so `tree` also tries the others and keeps the least loss, which preserves
both guarantees. All candidates take about 0.1 s at 3,000 operators and 1.2 s at 30,000.

The checks of the two ratios turned out to be weak: on 3,991 small trees the reserve alone brought `tree` to the exact
optimum or below, and the tests still passed with Horn's densities set to zero. A test of the lemmas on 1,500-operator
trees, which has no slack factor, does fail then.

`deep-feeders` is the weak case. Its trunk needs several clusters, and `tree` fills them in order of importance, so each
feeder crosses all of them. `auto` reaches 1.21% there.
