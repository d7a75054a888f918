# R9: PMU timeout

**Found by:** An independent model tester of the gateway.

**Symptom:** A PMU's `timeout_s` took up to twice as long.

**Cause:** It was checked once per timeout.

**Fix:** Every poll checks each device's due time.

**Tests:**

- `tests/gateway/test_receiver.py::test_a_silent_device_is_closed_after_exactly_its_timeout`
