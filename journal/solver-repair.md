# Repair, shedding and packing

**Problem.** Repair is on the recovery path. It must keep the most value, move few survivors, leave a low expected loss,
and change nothing when it is called again. Times are from an oversubscribed 32-core EPYC, at 3,000 operators.

## Expected loss after a repair

A greedy pass with ejection chains takes 1 to 2 ms. Its loss was 1.01 to 1.34 times that of a new plan on the reference
workload, up to 1.87 times with regional restrictions, and 2.84 times with skewed values. Means over about 45 failures
of a power domain:

| Added to the greedy pass | Loss, relative | Time | Kept |
|---|---|---|---|
| Descent with hard capacities over all operators, 600,000 work units | 0.976 | 8 ms | only over displaced operators and their consumers |
| The same with 8,000,000 units | 0.939 | 76 ms | no |
| Priced annealing with a limit on moved survivors | 1.09 to 1.55 | 8 to 107 ms | no |
| Release the survivors with the highest regret at estimated prices, rerun the greedy: the best single variant of 36 | 0.959 | not timed alone | yes |
| The best two variants | 0.935 | | yes |
| The best seven | 0.930 | | no |

I expected priced annealing to win, as it does for planning. It reaches the move limit while clusters are still
overloaded, and removing the overloads then moves up to 2,500 operators.

Together the kept steps take 8 to 24 ms (about 180 ms at ten times the size, against 10 to 30 ms). `refine=False` omits
them. They gain 0 to 5% on the reference workload, and up to 40% on chains and skewed values.

These figures precede the next section.

## New connections

Each moved survivor, and each cluster over which a consumer's leaves are scattered, needs a connection on the recovery
path. The root's power domain fails at ten times the size (seed 11, 70% utilization, 6,899 operators displaced). The loss
is relative to that after an unbounded rebalance.

| Change, cumulative | Survivors moved | New edges between clusters | Clusters per moved sibling group | Loss |
|---|---|---|---|---|
| Before | 2,149 | 12,775 | 4.80 | 1.163 |
| The second variant keeps subtrees of 0.3 clusters together, not single leaves | 2,291 | 7,580 | 2.06 | 1.182 |
| The greedy places an operator with its leaves, where all of them fit | 2,236 | 5,964 | 1.02 | 1.199 |
| A moved survivor must gain the mean loss per operator, in the variants and in the descent | 471 | 6,485 | 1.04 | 1.223 |

First fit had put a consumer into a gap that held few of its leaves, and each leaf into another gap. Over all five domains
(seed 21), the mean loss until the [rebalance](solver-rebalance.md) changed by -2 to +5%, and by +11% with skewed values.

The pass that only seeks a fit does not group siblings, and `regional` stays at 2.3 to 5.8 clusters per group. One
reference case at 80% utilization, where the survivors barely hold everything, had 6.1, probably from the same pass.

## Shedding

Subtrees are removed in batches by value per min(demand freed, excess). With restrictions, only operators on clusters
that an overload can reach are candidates. Against a linear programming bound, the value kept was at least 0.994 in 15
of 17 cases with one to four of five power domains down. The other two had four domains down: 0.977 with shared leaves,
and 0.968 with chains, where one chain is 6% of the live capacity and only 93.7% of it is used.

Idempotence holds by construction: restoration repeats until it gains nothing, so a repair that sheds runs twice. At
first every refill counted as a gain, and each refinement opened new gaps: up to 14 rounds and 1.5 s at ten times the
size. Refilling once after the refinement takes at most 0.26 s, and sheds about 25 more of 30,000 operators.

Through `plan --previous`, a repair took 130 ms, of which 105 ms was one garbage collection of Numba's objects. The
command now calls `gc.freeze` after loading the solver.

Two quadratic cases were found by trying extreme shapes. Refilling from every operator of a chain of depth 5,000 took
5.1 s; starting only at operators with a placed input takes 7 ms. With 30,000 distinct `allowed` lists, scanning masks
took 5 to 8 s; sparse lists take 0.8 s.

## Packing

Problems with a planted solution, 2 to 8 operators per cluster, random `allowed` lists and 97 to 99.5% utilization:

| Breakout search, 30,000 steps | Solved of 42 |
|---|---|
| Weights grow by a factor of 1.1 | 25 |
| Weights grow by 0.2 | 17 |
| Weights grow by 0.2, and an overload has a fixed cost of 0.3 mean demands | 31 |
| Weights grow by 0.3, and the fixed cost is one mean demand (kept, with a factor of 1.005) | 33 |

With an integer program as the last resort, `plan` placed 212 of 216 planted problems at 97% and 191 of 216 at 99.5%.
Every problem without restrictions, or with 50 operators per cluster, was placed.

### Tight packing

The refusals at 97% had five allowed clusters per operator, and 400 clusters of 3 operators or 60 clusters of 2.

| Method | 400 × 3 | 60 × 2 | Kept |
|---|---|---|---|
| Breakout search on sparse lists, 5,000,000 steps | 0 of 3 | 0 of 3 | no |
| Belief propagation over each cluster's subsets | 3 of 3, in 12 to 14 s | 0 of 3 | no |
| The assignment program with 20 s | not run | 0 of 4 | with 3 s |
| Ejection search with growing operator weights | 3 of 3, in about 12,000 steps | 0 of 5 in 20,000,000 steps | yes |
| Set covering over maximal subsets, no objective | not run | 4 of 4, in 1.9 to 2.7 s | no |
| The same, minimizing the squared free capacity | not run | 4 of 4, in 0.1 to 1.9 s | yes |

Refusals of 216 problems at 97% went from 4 to 0 on seeds 0 to 7, and from 18 to 0 on seeds 101 to 108. At 99.5% they
went only from 26 to 23. A limit of 30,000 subsets let one problem take 18 s, and a limit of 6,000 refused four at 97%.
So the limit of 10,000 was chosen on seeds 101 to 108. On seeds 111 to 118, 0 were refused at 97% and 24 at 99.5%.

### 99% utilization

Planted problems with 2 to 6 operators per cluster and 2 to 15 allowed clusters were refused after 3 to 4 s: 8 of 16 in
a first sample, all of them restricted. The covering program gave up above 10,000 subsets. All methods below use only the
subsets that nearly fill a cluster. The set has 16 problems of eight hard shapes, with about 0.3 s for each.

| Method | Solved |
|---|---|
| Weighted local search over the subsets | 0 |
| Belief propagation with reinforcement, free capacity up to twice the mean | 2 to 7 |
| Reinforcement that decays | 11 |
| And a weight of exp(−free capacity / mean) on each subset | 14 |
| And subsets up to four times the mean (kept, with a cost of 1.5) | 16, about 20 ms each |

Without the weight, nearly every run ended with exactly one operator uncovered. On 238 other problems, 3 were then
refused. Two were heavy-tailed, and the ejection search finishes those from the propagation's best partial cover. One had
too many subsets of similar operators, which are now sampled instead of truncated. Three unrestricted problems at exactly
100%, with three operators per cluster, were refused before those two changes and not tried again.

That still refused 6 of 736 planted problems, of two shapes. With 8 operators per cluster and 2 allowed clusters, the
enumeration had to omit small operators. With 400 clusters and 15 allowed, the propagation never left its symmetric state:
over 500 of 1,200 operators stayed uncovered. A knapsack recurrence over the cluster's load now sums over all subsets, along
only the transitions that can end nearly full, and the reinforcement rises from 0.2 to 0.8 during a run. The two changes
were not measured apart. On 480 of those problems, which include all six, none was refused and none took over 3 s.

### Repairs that shed with free capacity

Regional capacity plans were up to 1.038 times their bound. The guess was the margin. In fact one repair shed with 8,000
units free: an ejection chain moved one operator per cluster, so a large restricted operator could not replace several
small unrestricted ones.

| Change, cumulative | Plans above 1.02 | Plans on which a repair of an `auto` placement shed |
|---|---|---|
| Before, 4 seeds at 90% | 2 | 1 |
| A chain may leave part of the overload on its way, if the total falls; 14 seeds | 0 | 1 |
| Exchanges whenever the saturated clusters could hold their confined operators; 19 seeds | 0 | 4 |
| The machines' sampled exchange search instead of one that scans every operator, with twice the work; the same 19 | 0 | 0 |

On 66 overloads that the scan had not removed in time, it needed 6 to 62 ms. The sampled search solved 65, nearly all in 1 to
5 ms, with about a third more moves. The scan was deleted. It was faster for one tiny overload at 99.99% utilization, so
annealing now allows ten times the work for its last overloads.

### Several resources

`plan-capacity` asked for 1.4 to 2.0 times its bound with three resources, and for 150,000 units on a regional fleet that
needed none. Smaller steps made it worse (1.7 to 2.2), which showed that the repair was at fault: it shed with 15% of the
fleet free, because a machine that is full in one resource strands the others. Moves and swaps between machines, with
growing weights on the overloads, gave 1.02 to 1.04, and smaller first steps 1.015 to 1.024. With about four operators per
machine it stays at 1.14 to 1.22, and whole GPUs gave 2.0 times a bound of 10.

A first margin of 0.8% instead of 1.5% brought most regional plans within 1.011 of the bound, but one went from 1.04 to 1.17,
and with another the repair of an `auto` placement shed after one of 66 failures. The margin stayed at 1.5%.

The one plan at 2.13 came from the linear program, which divided each class between clusters with a fixed mix of resources.
Classes by dominant resource gave 1.09, but a program then took up to 5 s. Pooling equivalent clusters brought that to
0.2 s. Giving a pool's whole addition to one cluster distorted its mix, and plans reached 2.1 times the bound in `units`;
additions in proportion gave 1.06 for that case. What remains there is 20 MiB on an addition of 313.

## Detailed rules at 5b4ba9f

The manual stated these until it was reduced to what a user can rely on.

### Repair

A repair (`plan --previous`) is deterministic and idempotent.

1. If the survivors cannot hold everything, it sheds the subtrees of least value per demand, running ones included.
   `shed_share` is their value.
2. To lower the expected loss, it moves at most 10% of the operators, and no more than were displaced. Moves that avoid
   shedding are unlimited. Displaced leaves of one consumer stay together where they fit, to open few links.
3. It restores shed operators that fit, shedding others only for a gain of 0.1%.

A placer starts from its standbys and from the links that it has opened in advance. It also keeps a placement of every
operator while any is shed, so nothing stays shed once its machines are back. `status --json` has all this, and is a PLACEMENT:
from it and the file of every deployed pipeline, `plan --previous` and `evaluate` give the placer's repair, with the clusters that are
down or drained counted as failed. One entry of its `pipelines` is a PLACEMENT too, but lacks the other pipelines' load, and needs
`--failed` for those clusters.

### `plan-capacity`

It enlarges existing machines so that any N domains of a kind can fail without shedding. A linear program gives
`lower_bound`. The plan adds 1.5%, and more until the repair of every such failure (at most 2,000) sheds nothing. GPUs
are whole per machine. Those repairs start from a `greedy` placement. It exits with status 3 if `allowed` lists prevent it.
