# R21: A small lasting shift alerted for 4 windows instead of 30

**Found by.** The author of the per-source model.

**Symptom.** A shift below 1.75 times the threshold restarted the warm-up after 4 windows.

**Cause.** A rule that shortened false alerts on wandering signals.

**Fix.** The rule is deleted.

**Test.** `tests/operators/test_classifier.py`,
`test_a_lasting_shift_just_above_the_threshold_is_reported_until_the_next_warmup`.

**Cost.** False alerts on wandering signals last longer: 5.8 instead of 2.8 in 10,000 windows of the recording.
`test_ordinary_signals_rarely_alert_and_their_steps_and_ramps_are_found` allowed 3 alerting windows in 10,000, which is
23 in its run. One of its inputs falls by 5.5 and then 12 estimated deviations just after its warm-up, which must be
reported 30 times. The test is therefore looser now: 3 runs of alerts and 10 alerting windows in 10,000.
