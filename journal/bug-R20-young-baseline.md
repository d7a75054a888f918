# R20: A young baseline missed six-sigma steps (partly open)

**Found by.** The author of the per-source model.

**Symptom.** In the first scored window, one source found 0% of the steps and 15 sources 19%, with `warming_up` false.

**Cause.** Deviations from few samples were widened about fivefold, to keep slow wander from alerting.

**Fix.** An abrupt step is scored against the deviation without that widening, and a missed one is limited before it
enters the variance.

| Windows learned | 10 | 20 | 30 | 60 |
|---|---|---|---|---|
| One source, before | 0% | 58% | 86% | 95% |
| One source | 87% | 90% | 93% | 97% |
| 15 independent sources | 92% | 96% | 96% | 98% |

The rest is open. Student's t test, which is the best one for an unknown variance, finds 91% after ten windows at the
permitted 0.31% of false alerts, and 94.5% after 20 at the same threshold. So 95% needs a longer default warm-up, which
is a promise too.

Two attempts failed. Removing the widening for gradual changes too gave 41 instead of 22 alerts in 10,000 young windows
of an autocorrelated source. Not learning young windows above a score of 3 raised a random walk's from 20 to 113.

**Test.** `tests/operators/test_classifier.py`, `test_steps_are_found_as_soon_as_the_warmup_ends`, and the expected
failure `test_a_single_source_finds_95_percent_of_the_steps_in_its_first_scored_window`.

**Cost.** One source's noise alerts in 0.22% of its first ten scored windows. The recorded frequency has 9.3 instead of
5.8 alerts in 10,000 windows.
