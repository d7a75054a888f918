# W18: Kafka window twice

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** A restart wrote a window twice to the results topic.

**Cause:** A new subscription delivers the open windows again.

**Fix:** The sink reads the end of its topic first, and omits those windows.

**Remaining lead:** An independent model tester once saw 6 of 803 results twice after kills during cuts of the broker's
link. It was not reproduced. The inferred cause is that the killed process's delayed requests reach the broker after its
successor has read the topic. Preventing that needs a transactional id that fences the old producer, which was not tried.

**Tests:**

- `tests/gateway/kafka/test_brokers.py::test_a_restarted_gateway_writes_no_window_twice`
