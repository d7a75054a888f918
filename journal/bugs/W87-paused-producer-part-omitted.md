# W87: A paused producer's part is omitted

**Found by:** An independent model tester of the core.

**Symptom:** Two redundant producers each missed a reading in every window. One paused for 0.5 s, and the result had 9 of 10.

**Cause:** The leaf timed it out at 35% of the deadline, although the copies had recently differed.

**Fix:** Such a source waits for a silent producer until 70%, if the present copy's producer has recently lacked a reading. A longer pause, or one in the first window whose copies differ, is a
crash to the leaf, and remains W71.

**Cost:** After that producer's crash, two windows take 70% of the deadline.

**Test:** `tests/worker/test_copies.py::test_a_source_whose_copies_have_differed_waits_for_a_paused_producer`
