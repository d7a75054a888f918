# L55: Long allowed lateness

**Found by:** An independent model tester, from the code.

**Symptom:** A large producer refused readings 10 s out of order, although `allowed_lateness_ms` was longer.

**Cause:** Folding ignored the allowed lateness.

**Fix:** It keeps the longer of the two. Cost: the memory for those readings.

**Tests:**

- `tests/client/producer/test_sealing.py::test_no_reading_within_a_long_allowed_lateness_is_refused`
