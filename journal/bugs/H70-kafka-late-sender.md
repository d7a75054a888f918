# H70: Kafka late sender

**Found by:** An independent model tester of the gateway.

**Symptom:** One sender that was 20 s behind stopped the results of its whole partition.

**Cause:** Each of its messages caused a backward seek, whose replay met the next.

**Fix:** Only a large backlog is skipped, and only forward. The fault was never released.

**Tests:**

- `tests/gateway/connectors/kafka/test_log_faults.py::test_an_expired_message_causes_no_seek`
