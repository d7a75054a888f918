# H110: A leaf that has moved away compares a window forever

**Found by:** An independent model tester of W104's fix. No release had this bug.

**Symptom:** After a drain or an update, the previous worker kept using CPU, a whole core with 40,000 sources.

**Cause:** A departed source no longer timed out, but was compared again, which started another timeout. The computation's timer outlived its window.

**Fix:** A departed source's timeout does nothing. A computation has no timer once its window has expired.

**Test:** `tests/worker/test_sender_patterns.py::test_a_draining_leaf_does_not_repeat_a_comparison_that_no_producer_answers`
