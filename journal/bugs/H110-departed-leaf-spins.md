# H110: A leaf that has moved away compares a window forever

**Found by:** An independent model tester of W104's fix. No release had this bug.

**Symptom:** After a drain or an update, the previous worker kept using CPU, a whole core with 40,000 sources.

**Cause:** A departed source no longer timed out, but was compared again, which started another timeout. The computation's timer outlived its window.

**Fix:** A departed source's timeout does nothing. A computation has no timer once its window has expired.

**Remaining cost of W94's fix:** With 40,000 redundant sources on one worker, a close and an update 0.1 s later make both epochs compare the
closed producer's rows. On crowded cores, that window took 955 ms in one run and was late and 29% covered in another; 0.2.2 took 488 ms.

**Test:** `tests/worker/test_sender_patterns.py::test_a_draining_leaf_does_not_repeat_a_comparison_that_no_producer_answers`
