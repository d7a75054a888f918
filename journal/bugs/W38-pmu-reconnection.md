# W38: PMU reconnection

**Found by:** An independent model tester of the gateway.

**Symptom:** A window that spanned a reconnection was covered with 93 of 500 readings.

**Cause:** An interruption declared no gap. Nor did a station that reconnected behind its concentrator, whose frames
continue with absent data.

**Fix:** The first usable reading after a reconnection that cost a frame, or after a tenth of a window without one,
declares a gap. So a source without a `rate` now loses a window with such a run of refused readings.

**Tests:**

- `tests/gateway/test_c37118.py::test_a_reconnection_is_a_gap_unless_another_device_bridged_it`
- `tests/gateway/test_concentrators.py::test_a_station_that_reconnects_behind_its_concentrator_has_a_gap`
