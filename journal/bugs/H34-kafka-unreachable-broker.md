# H34: Kafka unreachable broker

**Found by:** An independent model tester of the gateway.

**Symptom:** A gateway that started with one broker unreachable read no partition.

**Cause:** One offset request covered all partitions, and failed as a whole. The sink did the same.

**Fix:** Each broker has its own query client, which costs connections and one request a second. The sink ignores
unavailable partitions that it does not write. The first version missed added partitions, because those clients'
metadata was never refreshed.

**Tests:**

- `tests/gateway/connectors/kafka/test_log_faults.py::test_an_unreachable_broker_is_reported_and_blocks_only_its_partitions`
- `tests/gateway/connectors/kafka/test_log_faults.py::test_an_unreachable_broker_blocks_no_output_of_another_partition`
- `tests/gateway/connectors/kafka/test_log_faults.py::test_an_added_partition_is_read`
