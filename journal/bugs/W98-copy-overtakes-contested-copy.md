# W98: A copy overtakes a contested one

**Found by:** A model developer, with sender patterns on a virtual clock.

**Symptom:** After two moves of its leaf, a redundant source was covered with 19 of 20 readings, although the leaf had both copies.

**Cause:** Only the first copy's producer had marked it CONTESTED. The leaf held it back for the other copy. That one was merged at
once, and only then did the first begin to wait for the merge time.

**Fix:** A CONTESTED copy that is held back makes the source's other copies wait for the merge time too.

**Test:** `tests/worker/test_handovers.py::test_a_copy_waits_with_a_contested_one_although_its_own_producer_knows_of_no_conflict`
