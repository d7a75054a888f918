# W5: PMU time base

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** One instant counted twice under two `TIME_BASE` values, or fell in the previous window.

**Cause:** FRACSEC was converted without regard to the reporting instants.

**Fix:** A timestamp within 1 ms and one tick of a reporting instant becomes that instant.

**Tests:**

- `tests/gateway/test_c37118.py::test_an_instant_has_one_timestamp_under_every_time_base`
