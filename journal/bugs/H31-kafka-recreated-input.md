# H31: Kafka recreated input

**Found by:** An independent model tester of the gateway.

**Symptom:** A gateway never read a recreated input topic, and stayed healthy.

**Cause:** The consumer stalls when the new topic has a lower leader epoch than the old one; a new client works.
librdkafka's internal state was not traced.

**Fix:** A changed topic id declares a gap and restarts the input. Independently, a consumer that fetches nothing for 10
s from a broker with further messages is reported and replaced.

**Tests:**

- `tests/gateway/connectors/kafka/test_log_faults.py::test_recreated_topics_with_a_lower_leader_epoch_are_read_and_written`
- `tests/gateway/connectors/kafka/test_log_faults.py::test_a_consumer_that_fetches_nothing_is_replaced_without_a_gap`
