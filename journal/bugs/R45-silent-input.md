# R45: nothing reports an input whose messages are dropped

**Found by:** A review of the alert rules, after H116.

**Symptom:** A gateway dropped every message, while `/healthz` answered 200 and no alert fired.

**Cause:** No rule used `dropped_messages_total`, and a dropped message has no readings for `ReadingsRefused` to count.

**Fix:** The alert `MessagesDropped`. A Kafka input that drops most messages or refuses most readings is also unhealthy, with the cause in `/healthz` and a
sample in the log. A first version showed the sample in `/healthz`, which needs no token. That takes two intervals of 2 s in a row, because every start replays expired readings, which are refused as `late`.

**Tests:**

- `tests/monitoring/alert_cases.yml`, "dropped messages"
- `tests/gateway/test_input_health.py`
- `tests/gateway/connectors/kafka/test_brokers.py::test_an_unusable_topic_is_unhealthy_with_a_sample`
