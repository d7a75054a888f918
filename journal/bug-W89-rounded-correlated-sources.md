# W89: One quantization step of correlated sources raised alerts

**Found by.** An independent model tester, as a lead from reading the code. It repeated offline.

**Symptom.** Sources that round one shared signal, as meters of the grid's frequency do, alerted in up to 288 of 10,000 windows.
Each inspected alert was one quantization step that the sources took together.

**Cause.** Steps were allowed to coincide only for series whose variance is below an eighth of their squared resolution. Above
that they counted as independent. Alerting windows are not learned, so the variance stayed just above that limit, at about half
of its true value.

**Fix.** The allowance for rounding grows with the input's estimated correlation, up to one step of every source. Waiting for that
estimate to be significant left 24 alerts in 10,000 windows on four sources, most of them on young baselines.

| Alerts per 10,000, 30 sources, deviation of 0.3 steps | Before | After |
|---|---|---|
| Independent | 0.2 | 0.2 |
| Correlation 0.9 | 288 | 0.2 |
| Correlation 0.5 | 92 | 1.1 |
| Correlation 0.9, slow wander | 40 | 1.7 |

These are from the seed on which the gain of 5 was chosen over 2. Slow wander at 0.5 steps still has 17 (54 before); see R26.

**Test.** `tests/operators/test_classifier.py::test_rounded_copies_of_one_signal_rarely_alert_and_their_steps_are_found`.

**Cost.** Of repeated three-step spikes in 30 nearly constant sources, 12% instead of 28% are found; their size passes for the
resolution. With a deviation of 0.2 steps or more, detection changed by at most one point.
