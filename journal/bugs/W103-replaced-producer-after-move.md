# W103: A replaced producer's part wins after a move

**Found by:** An independent model tester of the core.

**Symptom:** One producer of a split source was replaced and the leaf moved. The next window had 10 of 20 readings.

**Cause:** As in W98: the successor knew of no conflict, so its copy was selected while the leaf held the other, CONTESTED one.

**Fix:** That of W98.

**Test:** `tests/worker/test_handovers.py::test_a_copy_waits_with_a_contested_one_although_its_own_producer_knows_of_no_conflict`
