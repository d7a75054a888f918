# W18: Kafka window twice

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** A restart wrote a window twice to the results topic.

**Cause:** A new subscription delivers the open windows again.

**Fix:** The sink reads the end of its topic first, and omits those windows.

**Tests:**

- `tests/gateway/kafka/test_brokers.py::test_a_restarted_gateway_writes_no_window_twice`
