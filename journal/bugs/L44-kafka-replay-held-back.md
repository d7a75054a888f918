# L44: Kafka replay held back

**Found by:** An independent model tester of the fixes.

**Symptom:** A restarted gateway replayed a whole window from Kafka, and it had no result.

**Cause:** As L41: the previous window's readings were late, so the copy counted as resumed.

**Fix:** A late reading of the previous window shows continuity.

**Tests:**

- `tests/worker/test_copies.py::test_a_successor_covers_a_window_that_it_received_from_its_start`
