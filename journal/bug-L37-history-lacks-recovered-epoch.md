# L37: History lacks recovered epoch

**Found by:** An independent model tester of the control plane.

**Symptom:** After every placer crashed during a drain, the drain stayed in effect, but `history` lacked its epoch.

**Cause:** The workers received the epoch before any replica had saved it, and nothing rebuilt its entry.

**Fix:** Partial: the commit that stores a recovered epoch adds its entry. The requester, the moves and any earlier unsaved epoch stay unknown, because an epoch does not carry them. Saving before distributing was not tried, since it would delay every repair.

**Tests:**

- `tests/placer/api/test_changes.py::test_the_history_lists_a_recovered_epoch`
- `tests/placer/api/test_changes.py::test_the_history_names_the_requester_of_a_recovered_epoch`
