# H22: Backup timeout

**Found by:** An independent model tester of the control plane.

**Symptom:** With 5,000 history entries and 60 ms round trips, `backup` and `history --json` timed out.

**Cause:** One read for each key.

**Fix:** Both read the history in ranges of 500.

**Tests:**

- `tests/placer/api/test_changes.py::test_a_full_history_is_read_in_few_requests`
