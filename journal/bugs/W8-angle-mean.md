# W8: angle mean

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** The mean of the angles 3.1 and -3.1 was 0.

**Cause:** Angles had linear statistics.

**Fix:** `angle_metrics` get circular statistics, and an `angle` channel for another metric is refused.

**Tests:**

- `tests/gateway/test_c37118.py::test_an_angle_channel_is_refused_for_a_metric_without_circular_statistics`
