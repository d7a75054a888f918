# L53: Reordered metrics

**Found by:** An independent model tester, from the code.

**Symptom:** An update that only reordered `metrics` lost the open windows.

**Cause:** The producer replaced its sealer for any change of the row format.

**Fix:** It permutes its series and its retained windows.

**Tests:**

- `tests/client/test_updates.py::test_reordering_the_metrics_loses_no_window`
