# W104: A draining leaf times out a healthy producer

**Found by:** An independent model tester of the core.

**Symptom:** After a drain or an update, the previous epoch delivered 19 of 20 readings of a redundant source.

**Cause:** Producers answer only the current leaf. The draining one's request timed out, and it discarded the PARTIAL copy.

**Fix:** No wait of a leaf that has moved away times out. Nor does one for a producer that has acknowledged the request (W100).

**Test:** `tests/worker/test_sender_patterns.py::test_a_draining_leaf_does_not_time_out_a_producer_that_answers_its_successor`
