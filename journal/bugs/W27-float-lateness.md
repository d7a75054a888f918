# W27: Float lateness

**Found by:** An independent model tester.

**Symptom:** `allowed_lateness_ms=50.0` gave 40 of 50 readings.

**Cause:** Boundaries were computed in float nanoseconds.

**Fix:** Fixed in 641c20b: the sealer uses integers.

**Tests:**

- `tests/client/producer/test_sealing.py::test_a_float_lateness_seals_at_exact_window_boundaries`
