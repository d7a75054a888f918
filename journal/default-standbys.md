# Default standbys and planned moves

**Problem.** A repair treated promoted standbys as movable (2,211 of 3,851 moved over 15 domain failures), and standbys
turned off prepared repairs and fallback links. A moved operator loses its state and must load again.

Unless a run is called real, the figures come from the placer's planning code without processes
(`benchmarks/machine_resources.py`), one run each. Its LCS is predicted: a model without a warm replica is missing for 5 s.

## Roles

- **Pins are `allowed` classes** with one resource, so no kernel changed. Prepared repairs run the same `Proposal` as real
  ones, so they include promotions: 2.7 ms for the reference workload, and 9 ms with 3,200 models.
- **A repair promotes a standby without its report.** One that lacks the state restarts it, as any other worker would. This
  keeps a repair a function of the epoch alone, which a prepared repair needs. A planned switch does wait for the report.
- **A learner is a third role.** Making the move's target the standby was rejected on paper: if the target shares the
  primary's domain, the state has no independent copy while the operator loads. A learner counts only memory, because good
  placements fill the best clusters' CPU.
- **Concurrent requests** replaced each other's preparation 35 times in 2 s in the simulator. Waiting for any preparation
  would let an abandoned one block its own correction, so a request replaces one once, and waits only after its own is replaced.

## Where standbys go

| Design | Result |
|---|---|
| Choose once, in Python | 0.3 to 0.6 s under the GIL for 3,200 models. Promotions stop fitting when demands rise. |
| A kernel that keeps the faultless standbys in priority order, and moves the rest | Never converged: 40 to 300 moves in every round, because a move displaced a later standby |
| Register all standbys; move one only if it loses a defect given all the others | One to three rounds, 0.1 to 0.25 s without the GIL. Kept. |

## Epochs per fault

The loss and return of the root's domain took 7, 9, 10 and 9 epochs on four reference seeds; the limit is 6.

| Option | Outcome |
|---|---|
| The repair adds up to 32 missing standbys | One epoch fewer, for under 1 ms. Kept. |
| One rebalance step for each event | 6 epochs, but up to 7% above the loss before the fault |
| Two steps, planned together; the first starts the learners of the second | 6 epochs on six seeds, 0.1 to 1.0% above. Kept. |

With thousands of stateful operators it took far more. I counted the new replicas, each of which is a state copy, in two
successive losses and returns of the root's power domain, with a rebalance during the outage:

| Design, each added to the one above | Analytics: 3,012 replicated operators | Cascade: 218 models |
|---|---|---|
| A move weight of 4 to 9 (seed 1) | 23 and 21 epochs, 2,806 and 728 copies | 13 and 11, 695 and 579 |
| Minor operators with a warm standby stay; headroom (seed 1) | 9 and 4, 946 and 12 | 8 and 7, 236 and 306 |
| One preparation adds and moves standbys; a rebalance needs only 2% gain after packing | Two seeds: 6 to 10 epochs, 950 to 1,318 and 28 to 34 | Seed 2: 9 and 7, 245 and 304 |

Of the 950 and 1,318 copies, 896 and 1,222 replace lost replicas. The rebalances had moved up to 147 of 218 models for 2%
of the expected loss, which assumes no repair; with a warm standby such a move saves no window. On VMs, those moves caused most
of the cascade's loss. The price is drift: after a return, the expected loss is 1.32% instead of 1.26%, and 1.92% instead of
1.76%. The target of 6 epochs is still missed: the failure, the new standbys, the join and two pairs of steps are 7.

The standbys had also gathered on the few empty workers, up to 237 on one. Headroom, and a cost for each replica, give 126 to 164.

## Against `spread`

The target was a quarter of `spread`'s LCS where the standbys do not all fit. It is missed. The first measurement was worse
than I guessed: with 2.2 or 3 times the primaries' memory, ours was two to four times `spread`'s. The solver fills machines
with primaries, such a machine cannot promote a standby, and its memory stays unused. A fill limit was the first remedy.
Predicted LCS × 1,000 over all single failures, seed 2:

| Memory | Models | Full clusters | With the fill limit | `spread` | Expected loss: full, limited, `spread` |
|---|---|---|---|---|---|
| 1.6× | 321 | 12.3 | not applied | 12.8 | 1.53%, the same, 8.3% |
| 1.9× | 321 | 5.8 | 2.7 | 2.4 | 1.53%, 1.77%, 7.5% |
| 2.2× | 321 | 4.6 | 0.8 | 0.04 | 1.53%, 1.75%, 7.4% |
| 2.2× | 2,572 | 9.4 | 6.9 | 4.3 | 1.59%, 1.84%, 7.6% |
| 3× | 2,572 | 2.0 | 0 | 0 | 1.56%, 1.72%, 8.1% |

The search only prices that limit, and on small problems its greedy start won and ignored it. A further step therefore
moved the excess afterward. The last four rows then measured 2.3 to 2.4, 0 to 0.2, 4.3 to 4.9 and 0 to 0.1 (three
runs each), about `spread`'s, at 1.9 to 2.1% expected loss. The step itself adds 0.03 to 0.18 points. Seven of 27 runs ended at 2.4 to
3.4%, near the greedy start; 15 further runs did not, and the cause was not found.

Fixed limits of 0.95 to 0.85 gained little, and a formula from the promotions per free core did not fit the runs.

That gave 0.89 to 1.21 of `spread`'s LCS for equal models. `spread` gets the same standby ranking: it warms the standbys of its
unreliable clusters, so its cold operators are on the reliable ones.

### Headroom replaces the fill limit

The search no longer knows a limit. Afterward, `reserve_headroom` caps the replicated operators of each cluster at the mean
that all would have after the largest domain's loss. That needs no constant, and it is relative, so five times understated
demands give the same placement: 4 models on a machine instead of 25, and none has to move instead of 159. The cascade's
expected loss rises from 1.62% to 1.82%.

### Cold operators go first

With log-normal weights, we were worse than `spread`: the objective gives the best clusters to the most valuable operators,
whose standbys are warm anyway. `cold_operators.py` now chooses the cold ones first, and pins them to the best clusters.
The table has the predicted LCS as a share of `spread`'s, summed over all single failures (`machine_resources --spread`).
The bound is a linear program over all placements and standby choices. Only with equal sizes does it count whole models.

| Models; memory | Sigma of the weights | Before (seeds 5, 6) | Now (seeds 7 to 9) | Bound |
|---|---|---|---|---|
| 2,572 of equal size; 1.6× | 0 | 0.91 to 0.92 | 0.86 to 0.89 | 0.79 to 0.83 |
| The same | 1 | not run | 0.64 to 0.66 | 0.49 to 0.50 |
| 321; 1.3× | 0 | 0.76 to 0.83 | 0.76 to 0.77 | 0.31 to 0.40 |
| 321; 1.3× | 1, 2 | not run | 0.42 to 0.59 | 0.24 to 0.35 |
| 321; 1.6× | 1, 2 | 1.07 to 1.15 | 0.61 to 0.72 | 0.18 to 0.31 |
| 321; 1.9× | 0 | 0.99 to 1.00 | 0.97 to 1.25 | 0.51 to 0.62 |
| 321; 1.9× | 1, 2 | 1.40 to 2.18 | 0.56 to 0.84 | 0.16 to 0.26 |
| Sizes that vary by 30%; 1.6× | 0, 1 | not run | 0.68 to 0.89 | 0.26 to 0.42 |
| The analytics workload; 1.6× | | 1.72 to 1.86 | 0.42 to 0.46 | none |

So no placement reaches a quarter for equal models. Memory fixes how many are cold, and they can be packed at most twice as
densely as `spread` leaves them, onto clusters that are only a little more reliable. One row got worse: at 1.9× a machine holds
10.2 mean models, and the cold operators' machines often end with nine.

The price is the expected loss without repair: 1.3 to 5.3%, against 6 to 10% for `spread`. Part of it is a search that does
not converge when the best clusters are taken: with 4 s instead of 1 s, 1.79% became 1.45%, and 1.94% became 1.55%. That is
the likely cause of the fill limit's outliers too. Solving without the pins and displacing others afterward gave a mean of 2.8%
against 3.1% in six runs, and was not kept. A running cold operator moves only into free capacity, so load times that are
measured after the deployment change which standbys are warm, but exchange no primaries.

### Real processes do not confirm it

`benchmarks.scarce_standbys` has 30 models, memory for 20 warm standbys, and ten clusters that crash in turn, 27 s apart.
Each row is one run on three shared cores:

| Design | Mean LCS: `auto`, `spread` |
|---|---|
| As in the table above | **0.062**, 0.008 |
| A standby displaces less valuable warm ones; no warm operator moves while some are cold | **0.033**, 0.012 |

The first change alone lowered the prediction for that sequence from 0.41 to 0.95 of `spread`'s to 0.15 to 0.74 (three seeds).
The prediction assumes a settled fleet. In a traced run, each next crash met a rebalance whose learners had displaced up
to 9 of the 20 warm standbys, for the 11 s that a preparation took. The second change removes some of those learners; its
remaining loss was not traced. `spread` never rebalances.

## The cascade on 60 two-core VMs

The mean LCS is that of the 30 s after the first crash. Each row is one run, and the root lost nothing.

| Declared `cpu` | Copies paced | Mean LCS (before headroom and settled operators) | False removals | Value after the second crash |
|---|---|---|---|---|
| 1.3 | no | **0.71** (1.38) | **4**, and 1 later | 97% |
| 1.3, understated five times | no | **0.39** (3.95) | **2** | 99% |
| 1.3 | yes | **0.35** | 0 | 99% |
| 1.05, understated five times | yes | 0.03 | 0 | 99% |

The failover costs at most 0.05. The rest is on machines with five models: in the second of the 8 MB copies, their worker
and tunnel take 45% of the cores instead of 15%.
