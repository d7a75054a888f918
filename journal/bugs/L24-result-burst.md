# L24: Result burst

**Found by:** An independent model tester.

**Symptom:** Results that waited behind one incomplete window were trimmed to 1,000.

**Cause:** The limit applied before anyone could read them.

**Fix:** Results that are released together count as one until the queue is empty.

**Tests:**

- `tests/client/subscriber/test_subscription.py::test_results_that_waited_behind_an_incomplete_window_are_all_queued`
