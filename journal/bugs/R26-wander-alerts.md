# R26: correlated signals alert too often

**Found.** By the classifier's own test, after the fixes of R20 and R21. Cross-correlated sources alerted in 7.4 of 10,000
windows, where the test allowed 3. The test was first changed to count runs of alerts, which was weaker.

**Cause.** The release promises that a lasting shift is reported for 30 windows. Slow wander that crosses the threshold
looks the same, and the unreleased classifier had met the limit by ending such alerts after 4 windows.

**Fix.** The promise now holds for a mature baseline, and a correlated input's young deviations are widened: see
[the classifier](../classifier.md#maturity-young-wander-and-coherent-rounding). The test's signal has 2.2 alerts in 10,000 windows.

**Before that,** the released promise was kept for every baseline. The failed attempt in [R20](R20-young-baseline.md) lowered the test's
alerting windows from 58 to 38, against a limit of 23. Of seeds 11 to 30, 5 instead of 11 exceeded the limit.

**Young baselines.** Most of these alerts are in the first 50 scored windows. Offline, per 10,000 of those:

| Signal | 641c20b | 0.2.0 | Attempt |
|---|---|---|---|
| Autocorrelated, one source | 4.5 | 52 | 26 |
| Random walk, one source | 4.1 | 23 | 15 |
| Cross-correlated, four sources | 20 | 121 | 30 |

641c20b is no remedy: with one source it finds 0% of the six-sigma steps after 10 windows, and 60% after 20. By simulation,
the likelihood ratio test of a step in white noise against a random walk needs about 3.5 at 95% power, so a better
classifier is possible.

**Test.** `test_ordinary_signals_alert_in_at_most_3_of_10000_windows` has the original inputs and limit.

## Discounting gradual changes (failed, not in the code)

The jump score of R20 is not the main cause on cross-correlated sources: without it, 84 of their 115 young alerts remain. The
ramp and level scores raise them, on a variance that has not seen the wander and a correlation that is not yet significant.

The attempt had three parts. It tracked the drift since each jump, and let only a steady level continue an alert. It divided
the other gradual scores by up to 2.5 on a young baseline. It widened them by the insignificant correlation and by weaker signs of wander.

| | 0.2.1 | Drift only | Drift and discount | All three |
|---|---|---|---|---|
| Young alerts per 10,000: autocorrelated | 52 | 38 | 25 | 21 |
| Random walk | 23 | 13 | 9 | 9 |
| Cross-correlated | 115 | 106 | 54 | 36 |
| Three-window six-sigma steps every 40 windows, found with 1 source | 93% | 93% | 90% | 88% |
| With 8 sources | 97% | 97% | 96% | 94% |
| Ramps of 7 deviations found after 60 windows | 83% | 83% | 47% | 30% |

All three together passed this bug's test, and 11 instead of 6 of 12 seeds met its limit. They were withdrawn because they take
eight sources below the promised 95%, and miss most young ramps. The drift alone loses no step, but it needs a larger state and
removes only 8% of the worst case's alerts. About 40 variants were tried; each that halved those alerts missed more steps.
