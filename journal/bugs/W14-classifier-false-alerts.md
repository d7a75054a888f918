# W14: The classifier alerted on coverage and was blinded by an outlier

**Found by.** An earlier acceptance check.

**Symptom.** Alerts on a change of coverage alone, missed steps after one outlier in the warm-up, and 40 alerts per
input-hour on recorded frequency.

**Cause.** One variance per input, learned from whichever sources were covered, and a model of white noise.

**Fix.** The per-source model of [classifier.md](../classifier.md).

**Test.** `tests/operators/test_classifier.py`, `test_losing_all_but_the_correlated_sources_rarely_raises_an_alert`,
`test_an_outlier_in_a_sources_warmup_hides_no_later_step` and
`test_ordinary_signals_rarely_alert_and_their_steps_and_ramps_are_found`.

**Cost.** After [R20](R20-young-baseline.md) and [R21](R21-short-alerts.md), the recording has 3.3 alerting
windows per input-hour, with a new baseline each hour. 60 of its 80 are in a baseline's first 100 windows.
