# H39: two pipelines suspended

**Found by:** An independent model tester of the gateway.

**Symptom:** An on-time client of two pipelines was suspended.

**Cause:** Its mean lag was compared with one pipeline's deadline.

**Fix:** Each batch's lag is compared with its own deadline, and shedding selects by value per reading.

**Tests:**

- `tests/gateway/test_overload.py::test_each_lag_is_compared_with_its_own_pipeline_s_deadline`
