# W67: Half never sealed

**Found by:** An independent model tester of the fixes.

**Symptom:** Batches of 500 ms through a round-robin balancer gave 5 of 10 readings in every window.

**Cause:** One gateway sealed its half only after the deadline, so the leaf never learned of it.

**Fix:** A producer reports its unsealed readings, and the leaf unites them with the sealed copy. See W4.

**Tests:**

- `tests/worker/test_copies.py::test_a_half_that_is_never_sealed_in_time_is_united_in_every_window`
- `tests/worker/test_copies.py::test_a_window_includes_the_readings_that_went_to_another_producer_once`
