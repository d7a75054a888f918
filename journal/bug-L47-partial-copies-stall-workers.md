# L47: Partial copies stall workers

**Found by:** An independent model tester of the fixes.

**Symptom:** With 10,000 sources, a redundant producer's start stalled the workers and lost three windows.

**Cause:** After the W4 fix every source had a PARTIAL copy, and unions run in Python, one source at a time.

**Fix:** A worker uses PARTIAL copies of at most 128 sources per window. Cost: W4 stays open above that, until unions
are vectorized.

**Tests:**

- `tests/worker/test_copies.py::test_a_restarted_producer_causes_a_bounded_number_of_unions`
