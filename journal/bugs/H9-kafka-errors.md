# H9: Kafka errors

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** A fatal output error ended the gateway. Open transactions, paused brokers and authorization errors stalled
it unreported.

**Cause:** Adapters shared one failure domain, and librdkafka's default timeouts applied.

**Fix:** Each adapter restarts alone, timeouts are 3 s, and a blocked partition shows in the log, a metric and
`/healthz`. An open transaction still blocks its own partition, because reading past it would count aborted readings.

**Tests:**

- `tests/gateway/connectors/kafka/test_brokers.py::test_a_fatal_producer_error_restarts_only_the_output`
- `tests/gateway/connectors/kafka/test_brokers.py::test_an_open_transaction_is_reported_and_blocks_only_its_partition`
- `tests/gateway/connectors/kafka/test_brokers.py::test_the_output_follows_a_paused_broker_s_replacement`
- `tests/gateway/connectors/kafka/test_brokers.py::test_a_denied_read_is_reported_as_unauthorized_until_it_is_granted`
