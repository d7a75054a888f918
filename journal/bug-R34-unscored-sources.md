# R34: Sources went unscored without `warming_up`

**Found by.** A model developer, by reading the classifier.

**Symptom.** Up to half of an input's covered sources could be in their warm-up while `warming_up` was false. A step in
them raised no alert. The manual says that the flag is true until a source is scored.

**Cause.** The flag was derived from the scores, which are withheld only if most of an input's sources are warming up.

**Fix.** Any covered source in its warm-up sets the flag. The other sources are scored and reported as before.

**Test.** `tests/operators/test_classifier.py::test_one_unscored_source_sets_warming_up_and_the_others_are_still_scored`.

**Cost.** One added source, or one that returns after over 30 windows, sets the flag for ten windows.
