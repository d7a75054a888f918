# R45: nothing reports an input whose messages are dropped

**Found by:** A review of the alert rules, after H116.

**Symptom:** A gateway dropped every message, while `/healthz` answered 200 and no alert fired.

**Cause:** No rule used `dropped_messages_total`, and a dropped message has no readings for `ReadingsRefused` to count.

**Fix:** The alert `MessagesDropped`. A Kafka input that drops most messages or refuses most readings is also unhealthy, with the cause in `/healthz` and a
sample in the log. A first version showed the sample in `/healthz`, which needs no token. That takes two intervals of 2 s in a row, because every start replays expired readings, which are refused as `late`.

**Later:** Four kinds of input were still silent: a device with no mapped station, one whose readings the producer refused as `future` or
`not_owner`, one bad device among many, and HTTP. Each now has a verdict, which `status`, a metric and the alert `InputUnusable` show. The sample is
in `status`, and in `/healthz` for a reader's token. One device and HTTP only warn, because a 503 removes the gateway from its load balancer. A C37.118
reading that the producer refuses as `late` counts for nothing: a station's slower streams cause those while every window is complete.

**Tests:**

- `tests/monitoring/alert_cases.yml`, "dropped messages"
- `tests/gateway/test_input_health.py`
- `tests/gateway/connectors/kafka/test_brokers.py::test_an_unusable_topic_is_unhealthy_with_a_sample`
