# Rebalancing in bounded steps

**Problem.** A rebalance was the full [search](solver-search.md) with a small cost per move. It moved 16,000 to 29,900 of
30,000 operators at once, which [lost more coverage than the faults](separate-machines.md). A step should move at most
1,000, and the steps should end within 2% of that search.

Figures are the final loss relative to the unbounded search, without the shed value, from one run each on seeds 11 to 22.
At scale 10, runs of one variant differ by about 0.02. Unless stated, the workload is seed 11 at 70% utilization, and a pair
is "after the root's domain is lost, after it returns". The sequence starts at 1.31, 1.33 (scale 10: 1.16, 1.18).

## How many moves are needed

One unbounded run of 4 s at scale 10, with a fixed cost per move in units of the mean loss per operator:

| Cost | Loss | Moves |
|---|---|---|
| 0.05 | 0.981, 0.989 | 21,335, 21,192 |
| 0.1 | 0.984, 0.995 | 16,535, 15,374 |
| 0.25 | 1.015, 1.023 | 9,855, 8,434 |

So even a longer search needs a third of the operators. Reliable clusters are full, and a change in their capacity shifts
every subtree of lower value.

## Designs

| Design | Scale 1 | Scale 10 | Kept |
|---|---|---|---|
| Descent with hard capacities and a falling move cost | 1.226, 1.086 | 1.163, 1.045 | no: a full cluster admits only swaps |
| Priced annealing that rejects moves past the limit | Removing the overloads moved up to 2,988 | 29,954 | no |
| Anneal only the 1,000 operators of highest regret | 1.051, 1.043 | 1.163, 1.102 | no |
| The same in six rounds, with the regret of co-located groups | not run | 1.163, 1.053 | no |
| Priced annealing whose move cost is adjusted after each sweep, toward 850 moves | 1.034, 1.030 | 1.058, 1.031, in steps of up to 1,761 | yes |
| The same on random clusters with 8,000 operators | the same | 1.049, 1.034 | yes, 9,000 |

I expected selection by regret to win, because its limit holds by construction. It leaves one or two movable operators per
cluster, and its runs often ended worse than they started.

## Changes to the kept design

| Change | Result | Kept |
|---|---|---|
| Every second thread exchanges the root's cluster; 15% of proposals for a moved operator are its home (measured together) | Seed 12, return: 1.115 in three of four runs, to 1.017 | yes |
| Exchange any output's cluster, sampled by importance | `forest`: 1.070 to 1.052 | yes |
| Move cost 0.03 instead of 0.05 | Scale 10: 1.043, 1.023 to 1.018, 1.011, with 30 to 60% more moves | yes |
| Sample the clusters by regret | 1.036, 1.023 to 1.051, 1.049 | no |
| Pin the upper operators; other temperatures, penalties and price floors | Seed 12: all 0.980 to 0.991 | no |
| A second, colder run in each step | It mostly exceeded the limit or lost the gain | no |
| Discard a run that exceeds the limit, and retry with half the target | With 14,000 active operators: 1.209, 1.209 | no |
| Instead: count overloads as moves, raise the penalty with the move cost, and revert the excess moves | The same case: 1.024, 1.034 | yes |
| When operators are shed: 1,500 swaps instead of 100 for the last overloads | Scale 10 at 97%: 1.155. Runs moved about 1,200, and reverting cascaded through the full clusters | yes |
| In addition, a target of 500 moves when the clusters are full | 1.061. At scale 1, about 0.01 worse | yes |
| Descend from the start if annealing made it much worse; a minimum gain of 0.07% | Not measured alone | yes |

Seeds 101 to 104 were meant as the held-out set. They showed the shedding case (1.18 and 1.25), so the last three rows
followed, and the published figures use seeds 105 to 108.

## What is left

- At scale 10, 5 of 12 domain events end 2.8 to 4.3% above the unbounded search, four of them at 97% utilization. Tuning
  seeds reached 7%. A run loses a few tenths of a percent where it has nothing to gain, and one step without a gain ends the
  sequence.
- A 1 s plan of 30,000 operators is not a local optimum, so the first machine event after it takes up to 7 steps, which gain
  up to 4%. The search is random and has no state, so it can also find one more step after it has found none.
- Several outputs of similar weight (`forest`) end 3 to 6% above after a domain's loss.

## Detailed rules at 5b4ba9f

The manual stated these until it was reduced to what a user can rely on.

### Rebalance

A rebalance combines two steps of the solver, each of at most 1,000 moves. If it moves or copies over 100 operators, a `preparation` epoch
names their destinations 2 to 5 s earlier, so that the new links open in the background. A failure or another change in that time cancels it.
With over 4,000 movable operators, or after over 1,500 moves, rebalances follow each other, `rebalance_delay_s` apart, until none is worthwhile. Restoring shed operators, deployments and updates have no move
limit. With tens of thousands of operators, a deployment can be followed by several.
An operator with a warm standby and under 1% of all value keeps its worker.

| Case | Required reduction of the expected loss |
|---|---|
| Up to 1,000 operators; any deployment or update | 0.5% + 1.5% × the share moved |
| More | max(0.07%, 10 / operator count) + 3% × the share moved |
| `target_coverage` | Instead, about 3% of the shortfall probability |
