# W109: A withdrawal is delayed

**Found by:** A model developer, in the test of W78's fix.

**Symptom:** After a failover, a leaf withdrew a source because a second producer had reported a part. The subscriber delivered the
earlier partial 300 ms later.

**Cause:** An operator whose stage does not rise emits after an interval. During an epoch's activation, those intervals add up to half
of the remaining time.

**Fix:** An operator emits at once if an input withdraws a source, or has other counts for the same sources.

**Test:** `tests/worker/test_lagging_parts.py::test_a_window_includes_a_part_that_begins_and_ends_while_its_leaf_is_down`
