# W89: One quantization step of correlated sources raised alerts

**Found by.** An independent model tester, as a lead from reading the code. It repeated offline.

**Symptom.** Sources that round one shared signal, as meters of the grid's frequency do, alerted in up to 288 of 10,000 windows.
Each inspected alert was one quantization step that the sources took together.

**Cause.** Steps were allowed to coincide only for series whose variance is below an eighth of their squared resolution. Above
that they counted as independent. Alerting windows are not learned, so the variance stayed just above that limit, at about half
of its true value.

**Fix.** The deviation has a lower limit that grows with the input's estimated correlation, significant or not.

| Alerts per 10,000, sources at one level | Before | After |
|---|---|---|
| 4 sources, correlation 0.9 | 138 | 6 |
| 30 sources, correlation 0.9 | 177 | 7 |
| 30 sources, correlation 0.5 | 113 | 100 |

A larger limit lowers the last row to 3, but hides steps in sources at different levels: see
[W91](W91-rounded-steps-missed.md). It now applies only to sources [whose levels have the same phase](../classifier.md#maturity-young-wander-and-coherent-rounding). The figures are from the tuning seed.

**Test.** `tests/operators/test_classifier.py`: `test_rounded_copies_of_one_signal_rarely_alert_and_their_steps_are_found`, and
`test_rounded_and_partly_correlated_sources_at_one_level_rarely_alert`.

**Cost.** Four rounded sources with a correlation of 0.9 find 93.1% instead of 94.6% of six-sigma steps after 80 windows. Six
other cases changed by at most 0.2 points.
