# R34: Sources went unscored without `warming_up`

**Found by.** A model developer, by reading the classifier.

**Symptom.** Up to half of an input's covered sources could be in their warm-up while `warming_up` was false. A step in
them raised no alert. The manual says that the flag is true until a source is scored.

**Cause.** The flag was derived from the scores, which are withheld only if most of an input's sources are warming up.

**Fix.** The flag is set if over 2% of an input's covered sources are in their warm-up, so by any source in an input of under 50.
The other sources are scored and reported as before.

The first fix set it for any source. One source in 2,000 that had been silent for 30 windows then failed
`test_a_moved_classifier_finds_steps_and_ignores_changes_in_coverage` in 2 of about 15 runs. On a large fleet the flag would
hardly ever have cleared.

**Test.** `tests/operators/test_classifier.py::test_one_unscored_source_sets_warming_up_and_the_others_are_still_scored`.

**Limit.** A step that is confined to those 2%, in their ten windows of warm-up, is still missed without the flag.
