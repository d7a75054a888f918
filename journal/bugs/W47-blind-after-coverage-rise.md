# W47: The classifier missed steps after coverage rose

**Found by.** An independent model tester of placement, the classifier and monitoring.

**Symptom.** Up to 30 of 30 six-sigma steps were missed.

**Cause.** The variance was learned from few sources, and its correction for coverage could only widen it.

**Fix.** The model of [classifier.md](../classifier.md) sums the variances of exactly the covered sources.

**Test.** `tests/operators/test_classifier.py`, `test_steps_are_found_after_coverage_has_risen`.
