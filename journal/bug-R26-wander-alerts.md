# R26: correlated signals alert too often (open)

**Found.** By the classifier's own test, after the fixes of R20 and R21. Cross-correlated sources alerted in 7.4 of 10,000
windows, where the test allowed 3. The test was first changed to count runs of alerts, which was weaker.

**Cause.** The release promises that a lasting shift is reported for 30 windows. Slow wander that crosses the threshold
looks the same, and the unreleased classifier had met the limit by ending such alerts after 4 windows.

**State.** The released promise was kept. No fix that meets both has been tried.

**Test.** `test_ordinary_signals_alert_in_at_most_3_of_10000_windows` has the original inputs and limit. Three signal kinds
pass, and the fourth is an expected failure.
