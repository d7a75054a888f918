# W25: Future tail

**Found by:** An independent model tester.

**Symptom:** A gateway with a slow clock refused a window's tail as `future`, and covered the rest.

**Cause:** Refusals left no trace. Fleet time removed that trigger, but not a sender that is ahead, nor the refusal of
readings 10 s behind their series.

**Fix:** `RefusalTable` uncovers the window unless the first and last refused readings are sent again, or there is only
one stray. Readings are folded only above 16 million. Cost: up to 256 MiB more for long windows.

**Tests:**

- `tests/client/producer/test_sealing.py::test_a_window_whose_tail_was_refused_as_future_is_whole_only_after_a_retry`
- `tests/client/producer/test_sealing.py::test_one_refused_future_timestamp_leaves_its_window_whole`
- `tests/client/producer/test_sealing.py::test_a_reading_far_behind_its_series_is_counted_or_else_uncovers_its_window`
