# R40: a padded watermark in another unit is refused after its readings were applied

**Found by:** An independent model tester of the clients.

**Symptom:** With `watermark_ns` in milliseconds and 19 digits, an HTTP request got 400 but its readings counted. One such Kafka
message restarted the input six times.

**Cause:** The gateway checked only the length. The producer checked the unit, after the readings.

**Fix:** The gateway checks the unit when it parses a watermark. The tester's script passes.

**Test:** `tests/gateway/test_ingest.py::test_a_padded_watermark_in_another_unit_is_refused_before_its_readings_are_applied`
