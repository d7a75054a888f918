# W30: Metrics update

**Found by:** An independent model tester.

**Symptom:** After an update of `metrics`, a delivered window accepted a reading, and discarded readings were in no
counter.

**Cause:** The new sealer started empty.

**Fix:** It inherits what was sealed, and the discarded readings count as `unsealed`. Reordering `metrics` still
discards the open windows, as documented.

**Tests:**

- `tests/client/test_updates.py::test_an_update_of_the_metrics_reopens_no_window_and_counts_what_it_discards`
