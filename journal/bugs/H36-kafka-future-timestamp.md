# H36: Kafka future timestamp

**Found by:** An independent model tester of the gateway.

**Symptom:** One message dated 2099 made each start replay the topic after it.

**Cause:** A broker returns the first message at or after the requested time.

**Fix:** If that message is misdated and an expired backlog follows it, the gateway bisects the offsets by message time,
and declares a gap up to the message that it finds.

**Tests:**

- `tests/gateway/connectors/kafka/test_log_faults.py::test_a_message_with_a_future_timestamp_causes_no_replay_of_the_history_after_it`
