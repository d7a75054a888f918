# R26: correlated signals alert too often (open)

**Found.** By the classifier's own test, after the fixes of R20 and R21. Cross-correlated sources alerted in 7.4 of 10,000
windows, where the test allowed 3. The test was first changed to count runs of alerts, which was weaker.

**Cause.** The release promises that a lasting shift is reported for 30 windows. Slow wander that crosses the threshold
looks the same, and the unreleased classifier had met the limit by ending such alerts after 4 windows.

**State.** The released promise was kept. The failed attempt in [R20](bug-R20-young-baseline.md) lowered the test's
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

**Test.** `test_ordinary_signals_alert_in_at_most_3_of_10000_windows` has the original inputs and limit. Three signal kinds
pass, and the fourth is an expected failure.
