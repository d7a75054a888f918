# L41: Dead producer blocks copy

**Found by:** An independent model tester of the fixes.

**Symptom:** After a gateway's failure or restart, a whole window of a source without a rate was lost.

**Cause:** The W4 fix held back every copy that followed a window without readings.

**Fix:** It does so only if another producer sent the latest row, and no watermark arrived within the allowed lateness
of the window's start. Cost: with a later watermark, that one window is still incomplete.

**Tests:**

- `tests/worker/test_copies.py::test_a_failed_redundant_producer_blocks_no_source_that_skips_windows`
- `tests/worker/test_copies.py::test_a_successor_covers_a_window_that_it_received_from_its_start`
