# W39: Kafka log truncation

**Found by:** An independent model tester of the gateway.

**Symptom:** After a broker lost its log's tail, later readings were skipped at coverage 1.0.

**Cause:** New messages reused the lost offsets, so the consumer's position was in range.

**Fix:** After a new leader epoch, a connection error or a pause of 1 s, the gateway reads the previous message again
and compares it. A difference is a gap and a replay. This costs one fetch. A first attempt compared only leader epochs,
and the case still failed on a Kafka 3.9 broker that is its own controller.

**Tests:**

- `tests/gateway/connectors/kafka/test_log_faults.py::test_an_offset_that_was_reused_in_one_leader_epoch_is_a_gap`
- `tests/gateway/connectors/kafka/test_log_faults.py::test_a_truncated_log_is_a_gap_and_an_intact_one_is_none`
