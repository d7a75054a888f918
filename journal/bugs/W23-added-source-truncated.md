# W23: Added source truncated

**Found by:** An independent model tester.

**Symptom:** An added or restored source was covered with 12 of 20 readings.

**Cause:** A watermark moved its observation back.

**Fix:** Fixed in 641c20b: an update declares a gap for the added names. That now includes a metric that one source
gains.

**Tests:**

- `tests/gateway/test_ingest.py::test_a_watermark_covers_no_window_that_was_open_at_the_start_or_during_a_gap`
