# H81: a full or read-only state directory blocks every input

**Found by:** An independent model tester of the clients.

**Symptom:** After a restart, each request got 503 and no device was read. The first attempts to reproduce it passed only because
their directory was world-writable, so it had no record.

**Cause:** Reading the record of early readings opened and allocated the file for writing, and nothing caught the error.

**Fix:** The record is read without writing. A short file has no entries. If it cannot be read, the input opens and covers no
window within `max_lead_ms`.

**Tests:**

- `tests/gateway/test_ingest.py::test_a_faulty_state_directory_blocks_no_input`
