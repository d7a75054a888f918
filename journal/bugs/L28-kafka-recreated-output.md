# L28: Kafka recreated output

**Found by:** An independent model tester of the gateway.

**Symptom:** A gateway wrote nothing to a recreated results topic.

**Cause:** The producer stalls when the new topic has a lower leader epoch than the old one; a new client works.
librdkafka's internal state was not traced.

**Fix:** The sink watches the topic's id and replaces its producer when it changes. A result that waits for 5 s is
logged and counted. Restarting after any short stall was rejected: a message above the high watermark cannot be read
back, and would be written twice.

**Tests:**

- `tests/gateway/connectors/kafka/test_log_faults.py::test_recreated_topics_with_a_lower_leader_epoch_are_read_and_written`
