# W13: cut off gateway healthy

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** A cut-off gateway exported coverage 1.0 and was healthy.

**Cause:** The gauge had no expiry, and health needed only one epoch.

**Fix:** The gauge is 0 once a result is overdue, and `/healthz` is 503 while most relays do not answer.

**Tests:**

- `tests/gateway/test_running_cluster.py::test_an_idle_gateway_is_healthy_without_coverage_and_a_cut_off_one_is_not`
