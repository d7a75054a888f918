# H96: `history --epoch` refuses most epoch numbers

**Found by:** A model developer, reading the admin API.

**Symptom:** After a restore, a new generation or a single placer's restart, `history --epoch N` failed with "at most 9 digits".

**Cause:** Those events continue the numbers at Unix time in milliseconds, which has 13 digits.

**Fix:** Integer parameters may have 18 digits.

**Test:** `tests/store/test_rollback.py::test_a_returning_replica_completes_the_history_after_a_rollback`
