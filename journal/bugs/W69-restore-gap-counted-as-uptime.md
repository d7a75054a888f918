# W69: the time from a backup to its restore counts as uptime

**Found by:** An independent model tester of the operator's tools, in two of two runs on d46e064.

**Symptom:** After a restore, `estimate-probabilities` gave a cluster 0.00223, against 0.0236 from the history up to the backup.

**Cause:** `read_epoch_history` saw a gap only where `previous_digest` differed from the preceding entry's digest, and a
restore's epoch names the backup's epoch as its predecessor.

**Fix:** A `restore` epoch that skips numbers ends a gap too. The opposite error went with it: a cluster that was down in the
first entry after any gap counted as a failure, although the gap's uptime did not count.

**Test:** `tests/importers/test_outages.py::test_an_unlogged_period_has_neither_uptime_nor_failures`.

**Cost:** The history does not say when the backup was taken, so the uptime between its last epoch and the backup is lost too.
