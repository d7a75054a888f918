# W95: W92 remains if the successor starts before the close reaches the leaf

**Found by:** An independent model tester of the fix for W92.

**Symptom:** After a drain before the successor's first sealed window, a later window was covered with 20 of 21 readings.

**Cause:** By reading, the leaf names a closed producer's later windows only in answer to a claim or rows, and does not answer an earlier claim again.

**Open.** No fix was tried.

**Test:** That order shows only on real processes. `tests/client/producer/test_handover.py::test_a_leading_reading_is_not_omitted_if_the_successor_closes_too`
is an expected failure for a related one.
