# H8: blocked stderr

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** A full stderr pipe stopped ingestion.

**Cause:** The event loop wrote the log.

**Fix:** A thread writes it from a bounded queue, and dropped records are counted.

**Tests:**

- `tests/process/test_logs.py::test_a_full_pipe_blocks_no_caller_and_the_dropped_records_are_counted`
