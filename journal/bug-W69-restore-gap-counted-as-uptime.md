# W69: the time from a backup to its restore counts as uptime

**Found by:** An independent model tester of the operator's tools, in two of two runs on d46e064.

**Symptom:** After a restore, `estimate-probabilities` gave a cluster 0.00223, against 0.0236 from the history up to the backup.

**Cause (by reading):** `read_epoch_history` sees a gap only where `previous_digest` differs from the preceding entry's digest,
and a restore's epoch names the backup's epoch as its predecessor.

**Fix:** None was tried. It has no test yet.
