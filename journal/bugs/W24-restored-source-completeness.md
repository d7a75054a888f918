# W24: Restored source completeness

**Found by:** An independent model tester.

**Symptom:** A removed and restored source was covered far below its rate.

**Cause:** While it was removed, its index was -1, so another source's rate applied.

**Fix:** A removal ends the observation, and a restoration declares a gap.

**Tests:**

- `tests/client/test_updates.py::test_a_removed_and_restored_source_does_not_cover_its_truncated_window`
- `tests/client/test_updates.py::test_random_updates_never_truncate_a_window_nor_uncover_an_unchanged_source`
