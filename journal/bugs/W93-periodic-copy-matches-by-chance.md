# W93: A stalled copy looks periodic by chance

**Found by:** An independent model tester of the fix of H94. No release had this bug.

**Symptom:** A split source had 8 or 9 of 10 readings in 8 of 100 windows in which one producer's requests were delayed.

**Cause:** That fix took an unsealed copy for whole if it ended at the same offset as its producer's previous window.

**Fix:** That rule is reverted, so a slow split source remains in H94.

**Test:** `tests/worker/test_lagging_parts.py::test_a_part_that_stalls_at_the_last_offset_of_its_previous_window_is_not_omitted`
