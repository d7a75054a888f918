# W119: a retry is told that its recovered change changed nothing

**Found by:** The fault campaign, seed 225.

**Symptom:** A deployment committed, and the quorum was lost before a replica had saved it. The next generation adopted the epoch from
the workers. The client's retry was answered with `committed: false`, although it had made the change.

**Cause:** A request's record is in the store, not in the epoch, so it was lost.

**Fix:** The history entries that an epoch carries name their requests. A request that is already satisfied, and that one of them names,
gets its record back and is answered as a repeat of that epoch. The campaign's run depends on timing, and was not repeated.

**Limit:** An epoch carries at most 16 entries. A later retry is still answered as one that changes nothing.

**Test:** `tests/placer/api/test_changes.py::test_a_retry_is_told_that_its_recovered_epoch_was_committed`

**Changed test:** `test_forgetting_request_ids_tells_a_sender_that_its_change_was_not_applied` disables the placer's memory of request IDs, and
requires the checker to notice. This fix added a second memory, so the test now disables both. Its assertion is unchanged.
