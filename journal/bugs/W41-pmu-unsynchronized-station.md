# W41: PMU unsynchronized station

**Found by:** An independent model tester of the gateway.

**Symptom:** An unsynchronized station was accepted.

**Cause:** The concentrator's time quality counted as the station's error estimate.

**Fix:** FRACSEC's time quality counts as that estimate only if the stream's one station has the stream's IDCODE.

**Tests:**

- `tests/gateway/test_concentrators.py::test_only_a_station_s_own_time_quality_estimates_its_error`
