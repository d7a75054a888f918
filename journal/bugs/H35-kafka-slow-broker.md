# H35: Kafka slow broker

**Found by:** An independent model tester of the gateway.

**Symptom:** One slow broker stalled healthy partitions.

**Cause:** Queries and polls shared a consumer, which runs one call at a time.

**Fix:** Queries have their own clients.

**Tests:**

- `tests/gateway/connectors/kafka/test_brokers.py::test_a_paused_broker_delays_no_other_partition`
