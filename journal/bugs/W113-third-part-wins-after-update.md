# W113: A third producer's part wins after an update

**Found by:** An independent model tester of the clients.

**Symptom:** Redundant copies differed, the pipeline was updated, and the sender then moved to a third producer. The window was covered
with that producer's 2 of 10 readings.

**Cause:** The new leaf knew of no conflict, but two producers still marked their rows CONTESTED. Those waited, and the third was selected.

**Fix:** That of W98 and W111: no source is covered while one of its copies waits.

**Test:** `tests/worker/test_sender_patterns.py::test_a_third_producer_s_part_waits_with_copies_that_were_contested_at_the_previous_leaf`
