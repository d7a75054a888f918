# W1: Truncated window after restart

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** A restarted gateway covered a window with 12 of 20 readings.

**Cause:** A watermark or an early timestamp counted as proof that this process had seen the whole window.

**Fix:** Since 641c20b, a gateway declares a gap up to its start. A reopened Python producer cannot, because a replay
must count. So a closing producer sends its unsealed readings, and the raw readings of its first windows, and the leaf
unites them. On real processes, that gives 10 of 10 readings where 0.2.0 gives 3. After a crash, a first window whose
first reading is at least one mean interval late is REOPENED, and is not covered unless the predecessor reports. Cost:
closing can take 0.2 s longer. See W71 for what a crash still hides.

**Tests:**

- `tests/gateway/test_ingest.py::test_a_watermark_covers_no_window_that_was_open_at_the_start_or_during_a_gap`
- `tests/worker/test_copies.py::test_a_reopened_producer_that_gets_a_delayed_reading_does_not_cover_the_interrupted_window`
- `tests/worker/test_copies.py::test_a_successor_that_replays_a_window_and_closes_at_once_covers_it`
- `tests/worker/test_split_sources.py::test_a_successor_with_irregular_readings_gets_those_of_its_closed_predecessor`
