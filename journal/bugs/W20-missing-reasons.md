# W20: Missing reasons

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** A cut link or a null metric was `silent`, and a silent source with short windows was `cut_off`.

**Cause:** An unsealed source sent nothing, and leaves reported only the latest window, at a heartbeat.

**Fix:** Producers report such sources as incomplete, and leaves report every window in time. The cut link was fixed in
641c20b.

**Tests:**

- `tests/client/test_missing_reasons.py::test_a_source_with_a_null_or_absent_metric_is_incomplete`
- `tests/client/test_missing_reasons.py::test_a_silent_leaf_is_reported_in_every_short_window`
- `tests/client/producer/test_router.py::test_the_sources_of_an_unreachable_producer_are_cut_off_and_not_silent`
