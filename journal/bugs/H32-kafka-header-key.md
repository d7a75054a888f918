# H32: Kafka header key

**Found by:** An independent model tester of the gateway.

**Symptom:** A header key that was not UTF-8 crashed or stalled every gateway.

**Cause:** confluent-kafka's `c_headers_to_py` stores a null key and returns with an exception set.

**Fix:** `headers` is called through `operator.methodcaller`, which always raises that exception. The message is then
used without its headers.

**Tests:**

- `tests/gateway/connectors/kafka/test_log_faults.py::test_a_header_key_that_is_not_utf_8_is_ignored`
