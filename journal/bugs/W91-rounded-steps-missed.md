# W91: The first fix of W89 hid six-sigma steps in rounded, correlated sources

**Found by.** An independent model tester of that fix, before its release.

**Symptom.** 37 and 41 of 60 steps were found, against 60 before.

**Cause.** The allowance for rounding reached one step of every source at a modest correlation, and was added to the variance.
Sources at different levels never round together, so six deviations of their total are about that much. The fix had been
measured only on sources at one level, with steps of three units.

**Fix.** The allowance is only a lower limit, and the gain on the correlation is 1.1 instead of 5. Offline, that input finds
97.2% of the steps, as before W89's fix. Part of [W89](W89-rounded-correlated-sources.md) was open again, until the limit could tell the two cases apart.

**Test.** `tests/operators/test_classifier.py::test_six_sigma_steps_are_found_in_rounded_correlated_sources_at_different_levels`.
