# H117: a concentrator's failed clock refuses its synchronized stations

**Found by:** An acceptance check with time quality 0xF in FRACSEC and healthy STAT words.

**Symptom:** Every reading was refused as `time_quality`, whatever `max_time_error_s` was.

**Cause:** The frame's time quality was applied to every station. It describes the sender's clock, and a concentrator only copies the
stations' timestamps. If it assigns them itself, it sets the station's bit for sorting by arrival, which is still refused.

**Fix:** FRACSEC's time quality counts only in a stream whose one station has the stream's IDCODE, as since W41 for the opposite case.
The standard's text was not available; this follows the report's citation of C37.118.2-2011, 6.2.2 and 6.3.1.

**Test:** `tests/gateway/connectors/c37118/test_c37118.py::test_a_concentrator_s_failed_clock_refuses_no_synchronized_station`
