# L42: Repeated body not applied

**Found by:** An independent model tester of the fixes.

**Symptom:** A body that was partly `future` was never applied when it was sent again.

**Cause:** The W35 fix answered every known body from its log.

**Fix:** A body that had `future`, `shed` or `unknown` readings is applied again, and gets a new report if that accepts
any.

**Tests:**

- `tests/gateway/test_ingest.py::test_a_repeated_body_applies_the_readings_that_have_become_valid`
