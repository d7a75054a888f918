# W1: Truncated window after restart

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** A restarted gateway covered a window with 12 of 20 readings.

**Cause:** A watermark or an early timestamp counted as proof that this process had seen the whole window.

**Fix:** Fixed in 641c20b: a gateway declares a gap up to its start. Still open for a Python producer that is reopened
in mid-window and first gets a delayed reading: it cannot tell that from a replay, which must count. No fix of that was
tried; sending unsealed readings as partial copies on close is the candidate.

**Tests:**

- `tests/gateway/test_ingest.py::test_a_watermark_covers_no_window_that_was_open_at_the_start_or_during_a_gap`
- `tests/worker/test_copies.py::test_a_reopened_producer_that_gets_a_delayed_reading_does_not_cover_the_interrupted_window`
