# H22: Backup timeout

**Found by:** An independent model tester of the control plane.

**Symptom:** With 5,000 history entries and 60 ms round trips, `backup` and `history --json` timed out.

**Cause:** One read for each key.

**Fix:** Both read the history in ranges of 500.

**The script's duration:** Its set-up makes 5,000 changes in sequence. Each acknowledgement waits for the replicas and for a relay's
report: 230 ms on crowded cores, where the limit of 600 s allows 120 ms. With three clients, the set-up took 555 s there, and then
`history` took 4 s and `backup` 5 s.

**Tests:**

- `tests/placer/api/test_changes.py::test_a_full_history_is_read_in_few_requests`
