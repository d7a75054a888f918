# W95: W92 remains if the successor starts before the close reaches the leaf

**Found by:** An independent model tester of the first fix for W92.

**Symptom:** After a drain before the successor's first sealed window, a later window was covered with 20 of 21 readings.

**Cause:** The leaf named a closed producer's later windows only in answer to a claim or rows, and did not answer an earlier claim again.

**Fix:** Workers replay those windows themselves (W92), whatever the successor knows. The tester's script has 21 of 21 readings.

**Tests:**

- `tests/client/producer/test_handover.py::test_a_leading_reading_is_not_omitted_if_the_successor_closes_too`
- `tests/worker/test_handovers.py::test_a_closed_producer_s_readings_are_covered_after_a_change`
