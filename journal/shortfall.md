# Minimizing the shortfall probability

**Problem.** With the least expected loss, the reference workload was below 85% with probability 0.6 to 2.5%, although the
root's own failure explains about 0.3 to 0.9%. Several domains each held a little more than 15% of the value.

## Design

The annealer tracks each risk's exposure on a second forest, that of the first outputs. About every 0.3 ms it convolves
the exposures, removes each risk in turn, and tabulates the probability as a function of that one exposure. A controller
sets the probability's weight so that the loss ends at its limit.

## Options

Single runs of 0.4 to 0.6 s on reference seeds 1 to 3, on a loaded machine. Figures are the model's probability in percent;
sampling gives 2 to 10% less, because the model counts a path twice if two failures cut it.

| Option | Seed 1 | Seed 2 | Seed 3 | Kept |
|---|---|---|---|---|
| Least expected loss (sampled) | 2.08 | 1.57 | 2.03 | |
| A saturating step above the slack, which lets annealing choose the conceded risks | 0.77 to 0.79 | 0.85 to 0.92 | 0.91 to 0.93 | no |
| The same on the contracted graph, 40 ms, best of 18 | 0.89 | 0.97 | 0.98 | no |
| Explicit conceded risks, and a linear wall for the others | 0.77 | 0.78 | 0.90 | yes |
| Smoothed tables that stay flat beyond the slack | 0.75 | 0.73 | 0.97 to 1.43 | no |
| Smoothed tables that rise to 1 beyond it | 0.75 | 0.71 | 0.84 to 0.86 | yes |
| The whole search, 4 s on two cores (sampled) | | 0.70 | 0.86 | yes |

Unsmoothed, exposures settled at exact fractions of the slack (3.7, 7.5 and 11.2%), just below the tables' steps. The wall
alone held domains at 15.0%, where any second failure is a shortfall, and the removal of the last overloads sometimes
pushed one over. Letting leaves follow their consumer by the exposures' slopes helped where no extra risk is conceded
(seed 2: 1.94 to 1.12).

The first complete search had a mean ratio of 0.45 on seeds 4 to 13 (0.26 to 0.77), and was not tuned further. A prototype
specialized to this tree had reached 0.73, 0.62 and 0.72% on seeds 1 to 3, so there is room left.

## Safeguards

The model can mislead on deep graphs, so sampling compares the result with the least-loss placement, and the better one is
returned. The limit is 1.14, because the least loss comes from 18% of the time. A rebalance first searches without a move
limit, and then anneals toward that result's root cluster and conceded risks.

## The mean depends on the seeds

Single seeds range from 0.3 to 0.8, so the mean of a dozen is uncertain by about 0.03. Two sets of 12 held-out seeds gave 0.461
and 0.506, and 30 seeds of an independently written generator of the same workload gave 0.480.

Tuning the search further gained nothing. On seeds 1 to 6, with one 4 s run each, the mean was 0.565:

| Change, by itself | Mean ratio |
|---|---|
| Temperature 0.2, not 0.08 | 0.576 |
| Penalty 0.15, not 0.4 | 0.583 |
| One round fewer with a loss allowance | 0.568 |
| A weight of up to 20 on the probability, not 8 | 0.613 |
| Eight root clusters with shorter screening runs | 0.566 |
| The best of all six for each seed | 0.560 |
