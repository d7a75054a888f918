# L33: Kafka late message

**Found by:** An independent model tester of the gateway.

**Symptom:** One message that was 20 s late ended the held values of its partition's other sources.

**Cause:** It was taken for an expired backlog, and the seek moved backward and declared a gap.

**Fix:** Only a large backlog is skipped, and only forward. The fault was never released.

**Tests:**

- `tests/gateway/connectors/kafka/test_log_faults.py::test_an_expired_message_causes_no_seek`
