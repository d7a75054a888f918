# W180: A step in a warm-up caused false alerts after a gap

**Found by.** The history checker, in an overloaded full-size run: an alert with a score of 4.35 on an input that deviated by 0.02 sigma.
The result had `warming_up` set.

**Cause.** The input had been absent for over 30 windows, so it warmed up again, around the time of a three-window step. A step in the last windows
of a warm-up is fitted as a trend. The deviation allows for that within the fitted windows, but the trend was also extrapolated across the next gap,
so the ordinary level was then far *below* the prediction. A repeated warm-up is affected most, because it keeps its variances and so is not widened.

The history has the coverage of results, not that of committed windows, so the exact score could not be replayed. With the run's values and
1,200 random coverage patterns for the 31 windows since the input's return, 14 alerted in that window. After the fix, none does.
The two similar alerts of [an earlier run](../main-job-phases.md) were not replayed.

**Fix.** While a baseline is not mature, only the share of the extrapolation that leaves the smallest change is applied.

Each cell is from 1,500 inputs of 8 white sources, with one six-sigma step in the first 30 windows of a warm-up. It has the alerts on
deviations below one sigma, and in parentheses all false alerts per 10,000 scores in the 70 windows from the start of that warm-up.

| Coverage | First warm-up, before | After | Repeated warm-up, before | After |
|---|---|---|---|---|
| Full | 4 (1.6) | 2 (1.4) | 6 (3.8) | 2 (3.1) |
| One gap of 1 to 24 windows | 22 (6.0) | 2 (1.3) | 225 (48.8) | 2 (3.4) |
| 20 to 80% of the windows | 2 (4.3) | 1 (1.6) | 84 (42.7) | 1 (6.7) |

The share of those steps that were found changed by at most 0.1 points. `python -m benchmarks.operators.classifier --inputs 40 --windows 2000` prints the same table as before.

| Option | Outcome |
|---|---|
| Remove at most the share by which the trend is young | 13 instead of 2 alerts below one sigma after a gap |
| Apply it for 40 windows, to changes of any size | On a real trend with half of the windows absent, 35 instead of 1.7 false alerts per 10,000 |
| Only until maturity | Still 17, because removing noise of one sign biases the trend |
| **Also only to a change above one deviation** | 1.7. With a limit of two or three deviations, 7 or 28 alerts below one sigma remain in the last row above |

**Cost.** Before maturity, a step against a real trend is hidden if it falls into a gap. With a trend of 0.3 sigma per window and 20 learned windows,
33% instead of 66% are found after a gap of 3 windows, and none instead of 46% after 15. Mature baselines are unaffected.

**What remains.** About 1 in 1,000 inputs with such a step still alerts below one sigma, also without a gap. All of those results had `warming_up` set.
The checker still reports them. The measurements also found [W181](W181-young-trend-hides-steps.md).

**Test.** `tests/operators/test_classifier.py`: `test_a_step_at_the_end_of_a_warmup_raises_no_alert_after_a_gap` and
`test_a_trend_that_is_learned_across_many_gaps_rarely_alerts`.
