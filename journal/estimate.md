# The estimate of a total

A 15% outage looked like a 15% fall in load. The aim: a third of the error of `total / coverage`, and a 95% interval that holds in 90 to 99%
of the windows. `python -m benchmarks.operators.estimate` has SimBench's curves; [Accuracy](#accuracy) has the results. Errors here are shares of
that of `total / coverage` with each `value` at the source's yearly mean. With equal values that rival is 1 to 5 times worse.

## The total

For regional mixes of 200 sources, with 15 minutes of the curves per window, and with 1 minute:

| Estimator | 15 min | 1 min | |
|---|---|---|---|
| Hold each last value | 3.55 | 0.54 | |
| Last value times the covered total's change | 1.12 | 0.30 | My first guess. Over 15 hours it is no better than the rival, since a region's mix differs from the rest. With generation the covered total crosses 0, and one run had 18. |
| Regress this window on the previous ones, and feed the predictions back | 10^24 | 0.25 | Diverges once the snapshots from before the outage are thinned out |
| **Regress this window on the snapshots up to each source's last value** | 0.15 | 0.13 | Chosen |

The third row is from the tuning data. A regression of the missing total over time, as in synthetic control, was not built: it needs a new fit
for every set of missing sources. Across sources, one Cholesky factor serves every outage, and a step that has never occurred is still followed.

| Change, on the tuning data | Effect |
|---|---|
| 32 snapshots, or 64 | 0.27 and 0.14 at 15 min; none at 1 min. The count now falls from 64 to 32 with the number of sources. |
| A prior of 2, 8 or 30 sources | 0.23, 0.27 and 0.34 at 15 min, but 0.40, 0.36 and 0.35 for 40 sources at 1 min. Chose 8. |
| Weights of 1 / magnitude instead of its square | No difference |
| A drift, if the missing sources' own total supports it | Among sources with white noise, the regression averages all snapshots, and so would forget a step just before the outage |
| A drift when the covered sources are themselves returning | Sources that report in one window of four: the mean error fell from 100% of the load to 0.9%. Holding has 2.5%. Their last snapshots are predictions, so the fit amplified real values. This case is still the weakest. |

## The interval

The regression gives the variance of one source's error. The question is how those add up. The share of windows that held the truth, over
the tuning grids:

| Method | Holds | Failure |
|---|---|---|
| Backtest: predict each earlier total of the missing sources | 65 to 100% | On slow signals the past errors are independent noise, and the coming ones a correlated trend |
| The same, in principal components, weighted to the large ones | 69 to 100% | Small grids |
| Placebo: predict five blocks of covered sources from the others | 85 to 98% | Sources in random order |
| The mean of the two | 89 to 100% | |
| Placebos in the missing sources' own pattern, with a finite population correction | 95 to 99.5% | The correction counts the folds twice |
| **Those without it, and a quarter of the backtest's excess** | 94 to 99% | Below |

## Held-out runs

The constants were chosen on the first half of the year, with seed 1 and seven grids. Seed 2 then ran on the second half, with five more grids. Its
intervals on slow signals were far too wide: with a drift, the level leaked into the backtest. I fixed that on the tuning data, and ran seed 3
once. The docs have those numbers. So the grids were seen once before the last change, and the outages never.

- The error is at most a third in 30 of 36 cells. The other six have at most 43 sources, or single chargers, at 15 or 1 minutes per window. What a
  household or a charger does on its own cannot be predicted from others.
- The interval holds in 90 to 99% in 33 of 36 cells; the others have 88.3, 99.3 and 99.4%. Scattered outages are often above 99%.
- If all sources of one kind fail, it holds in only 61 to 80%, and in 50% on one tuning grid. No placebo resembles them, and their past shows only a
  part of it. An outage of half of the sources had 68% at worst.
- The merge of partitions treats their errors as independent, and a partition borrows nothing from the others unless it is wholly absent. It has run
  on a cluster with 200,000 sources, but not on the real curves.

## Cost

At 40,000 sources, evaluating and committing take 0.2 ms at full coverage, 8 ms with a sixth missing, and 16 ms with a random half. The moments
come from a sample of 4,096 sources. The operator needs no lookahead: it predicts from the committed snapshots, which are a window or two older.

## Detailed rules at 5b4ba9f

The manual stated these until it was reduced to what a user can rely on.

### Accuracy

`python -m benchmarks.operators.estimate` uses [SimBench](https://pypi.org/project/simbench/)'s curves (ODbL) with 1% of noise. After 200
windows, 15 to 20% of the sources, consecutive in the list, fail for 60 windows. Each cell is from 50 outages. It has the mean
error as a share of that of `total / coverage`, with each source's `value` at its yearly mean, and how often the interval held the truth.

| Grid | Sources | 15 minutes of the curves per window | 1 minute | 6 s |
|---|---|---|---|---|
| Extra-high voltage | 390 | 0.13, 98.1% | 0.06, 97.4% | 0.03, 95.6% |
| High voltage, with generation | 140 | 0.04, 99.4% | 0.07, 97.1% | 0.02, 97.3% |
| Medium voltage | 2,930 | 0.11, 95.2% | 0.11, 93.7% | 0.02, 94.8% |
| Medium voltage, with generation | 2,970 | 0.04, 96.8% | 0.04, 93.4% | 0.00, 95.2% |
| Low voltage | 28,847 | 0.19, 99.3% | 0.24, 97.0% | 0.02, 97.1% |
| Regional mixes of the curves | 200 | 0.15, 96.1% | 0.13, 97.2% | 0.02, 96.3% |
| The same | 40 | 0.40, 95.5% | 0.27, 90.6% | 0.08, 91.1% |
| The same | 12 | 0.61, 95.3% | 0.38, 88.3% | 0.11, 93.1% |
| The same, with single chargers and heat pumps | 500 | 0.69, 94.8% | 0.30, 94.3% | 0.01, 95.8% |
| A different curve for each source | 43 | 0.63, 95.9% | 0.35, 91.9% | 0.08, 91.9% |

On the medium-voltage grid with generation, other outages give these intervals:

| Outage | Holds the truth |
|---|---|
| Scattered or intermittent sources | 94 to 99.9% |
| All sources of one kind, so that no covered source is like them (`--pattern by-curve`) | **61 to 80%** |
| 40 to 60% of the sources | **68** to 97% |
