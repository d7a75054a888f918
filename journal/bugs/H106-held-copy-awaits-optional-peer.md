# H106: A held back copy also requires optional producers

**Found by:** An independent model tester of the coverage fixes. No release had this bug.

**Symptom:** A redundant producer was restarted, and the leaf then moved. Up to three windows had no result, although the other producer had sent them whole.

**Cause:** A copy that needed one producer's report, here the closed one's replayed rows, had no timeout for any awaited producer. The
restarted one had no row to send. The new leaf also did not know that the first had closed.

**Fix:** A copy gets its ordinary timeout once the producers that it depends on have reported. A replayed row shows that its producer has closed.

**Test:** `tests/worker/test_unreported_parts.py::test_a_copy_that_precedes_a_required_handover_does_not_also_require_a_restarted_producer`
