# W94: A closed redundant producer's reading is lost in a move

**Found by:** An independent model tester of the fixes.

**Symptom:** A redundant producer closed with a reading that the other lacked. After a drain, the window had 19 of 20 readings.

**Cause:** As W92. The leaf named a redundant peer as required only after a union had shown that the other copy lacked readings,
because a required peer that never reports costs the window.

**Fix:** Workers replay a closed producer's rows (W92). The leaf therefore names it as required for redundant sources too, and the
window is covered with every reading.

**Cost:** If a redundant producer closes and the leaf then moves to a worker of 0.2.2, that window is not covered.

**Tests:**

- `tests/client/producer/test_handover.py::test_a_closed_redundant_producer_s_reading_is_not_omitted`
- `tests/worker/test_handovers.py::test_a_closed_producer_s_readings_are_covered_after_a_change`
- `tests/worker/test_handovers.py::test_a_window_is_not_covered_if_every_worker_with_a_redundant_producer_s_rows_is_lost`
