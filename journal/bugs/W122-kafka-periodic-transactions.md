# W122: periodic transactions make a gateway unhealthy

**Found by:** An acceptance check whose sender committed every 5 s, with a deadline of 15 s.

**Symptom:** Every window was complete and on time, but `/healthz` mostly answered 503.

**Cause:** A partition counted as blocked once two reports, 1 s apart, had the same last stable offset.

**Fix:** It counts as blocked once that offset has stayed the same for the pipeline's deadline.

**Test:** `tests/gateway/connectors/kafka/test_brokers.py::test_a_transaction_that_is_open_for_less_than_the_deadline_is_healthy`
