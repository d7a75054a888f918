# W53: A low `threshold` shrank the variance

**Found by.** An independent model tester of placement, the classifier and monitoring.

**Symptom.** At `threshold: 2`, 41% of pure noise alerted, and 17% with the per-source model.

**Cause.** Windows above the threshold were left out of the variance.

**Fix.** Windows up to a score of 4 are samples of the variance at any threshold; their level is still not learned.
Thresholds 1, 2 and 3 now alert on 38%, 6.5% and 0.35% of one source's noise, against a Gaussian's 32%, 4.6% and 0.27%.

**Test.** `tests/operators/test_classifier.py`, `test_noise_exceeds_a_low_threshold_about_as_often_as_a_gaussian`.
