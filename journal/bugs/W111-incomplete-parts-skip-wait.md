# W111: Incomplete parts skip the wait

**Found by:** An independent model tester of the core.

**Symptom:** A source that was split 4/3/3 was covered with the 6 readings of its two smaller parts.

**Cause:** Only complete copies waited for other producers. The union of two incomplete ones was complete, and was selected.

**Fix:** Every sealed copy with readings waits. No source is covered while the leaf holds back one of its copies.

**Test:** `tests/worker/test_sender_patterns.py::test_a_union_of_incomplete_parts_waits_for_the_complete_one`
