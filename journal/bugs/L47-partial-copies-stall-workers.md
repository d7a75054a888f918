# L47: Partial copies stall workers

**Found by:** An independent model tester of the fixes.

**Symptom:** With 10,000 sources, a redundant producer's start stalled the workers and lost three windows.

**Cause:** After the W4 fix every source had a PARTIAL copy, and unions run in Python, one source at a time.

**Fix:** Copies are compared and united with array operations, 200,000 readings per step. Raw readings are requested for
the restart's window alone. A first fix, which ignored PARTIAL copies above 128 sources, left W4 open. With 40,000
sources at 50 readings/s, a redundant producer's crash, restart and close lost nothing; the slowest result took 668 ms.

**Tests:**

- `tests/worker/test_copies.py::test_every_source_of_a_large_split_is_united_in_bounded_steps`
- `tests/worker/test_copies.py::test_a_restarted_producer_causes_raw_readings_for_one_window_only`
- `tests/worker/test_copies.py::test_a_restarted_producer_causes_one_union_of_each_source_in_total`
