# L30: PMU clock lead

**Found by:** An independent model tester of the gateway.

**Symptom:** With frames 100 ms ahead of the fleet's time, jitter discarded every window and a real gap went unnoticed.

**Cause:** Every frame over 50 ms ahead was ignored as an outlier.

**Fix:** Only a jump ahead of both the clock and the stream is an outlier. The fault was never released.

**Tests:**

- `tests/gateway/test_concentrators.py::test_a_steady_clock_lead_with_jitter_neither_causes_nor_hides_a_gap`
