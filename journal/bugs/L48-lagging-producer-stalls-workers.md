# L48: Lagging producer stalls workers

**Found by:** An independent model tester of the fixes.

**Symptom:** With 10,000 sources, a lagging redundant producer held coverage near 0.33.

**Cause:** As L47, in every window, after the W67 fix.

**Fix:** As L47. The original script covers every window with 40,000 sources. Cost: while one producer lags, both send
raw readings, and results take about 460 ms instead of 140.

**Tests:**

- `tests/worker/test_copies.py::test_a_lagging_redundant_producer_costs_no_coverage_and_one_union_for_each_window`, which also bounds
  the total work. The first fix's 128 unions per window cannot return, since that limit was W4.
