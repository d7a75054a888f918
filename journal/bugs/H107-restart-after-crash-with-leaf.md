# H107: A prompt restart after a crash with the leaf loses a window

**Found by:** An independent model tester of the coverage fixes.

**Symptom:** A redundant producer crashed with the leaf's worker and restarted within the next window, which then had no result.

**Cause:** The new leaf did not know that the source was redundant, so the restarted producer's claim held the healthy copy back. As in H106,
that copy then also required the crashed producer.

**Fix:** Such a copy depends only on the producer that has claimed the source.

**Test:** `tests/worker/test_unreported_parts.py::test_a_redundant_producer_s_restart_and_a_move_of_the_leaf_lose_no_window`
