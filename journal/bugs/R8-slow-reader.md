# R8: slow reader

**Found by:** An independent model tester of the gateway.

**Symptom:** A reader at 100 kB/s was disconnected.

**Cause:** A whole page had to drain within 30 s.

**Fix:** The timeout applies to send queues that do not change at all.

**Tests:**

- `tests/gateway/http/test_responses.py::test_only_a_reader_that_accepts_no_data_is_disconnected`
