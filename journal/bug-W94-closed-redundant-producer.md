# W94: A closed redundant producer's reading is lost in a move

**Found by:** An independent model tester of the fixes.

**Symptom:** A redundant producer closed with a reading that the other lacked. After a drain, the window had 19 of 20 readings.

**Cause:** The leaf names a redundant peer as required only after a union has shown that the other copy lacks readings (W77).

**Open.** No fix was tried.

**Test:** `tests/client/producer/test_handover.py::test_a_closed_redundant_producer_s_reading_is_not_omitted`, an expected failure
