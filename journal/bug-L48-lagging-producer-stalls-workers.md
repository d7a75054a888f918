# L48: Lagging producer stalls workers

**Found by:** An independent model tester of the fixes.

**Symptom:** With 10,000 sources, a lagging redundant producer held coverage near 0.33.

**Cause:** As L47, in every window, after the W67 fix.

**Fix:** The limit of L47. The original script now covers every window.

**Tests:**

- `tests/worker/test_copies.py::test_a_lagging_redundant_producer_costs_no_coverage_and_a_bounded_number_of_unions`
