# L72: the archive's INSERT exceeds SQLite's variable limit

**Found by:** An acceptance check with 600 outputs and the limit of 999 variables that SQLite had before 3.32.

**Symptom:** Every write of over 166 results failed, and the archive fell ever further behind.

**Cause:** One statement had up to 1,000 rows of six variables.

**Fix:** The row count follows the connection's `SQLITE_LIMIT_VARIABLE_NUMBER`. No other statement of the archive has a variable number of parameters.

**Test:** `tests/gateway/sinks/test_archive.py::test_an_insert_respects_the_variable_limit_of_an_old_sqlite`
