# W96: A reduced part is omitted

**Found by:** An independent model tester of the core.

**Symptom:** A window of 30 s was covered with 3,200 of 6,000 readings. A second producer had joined 2 s into it, and had reduced its part.

**Cause:** A copy that was not whole and had no raw readings became a row without a fingerprint, which conflicts with no other copy.

**Fix:** That row is PARTIAL and keeps its fingerprint, so the source is `conflicting`.

**Cost:** A redundant producer's restart costs such a window, unless the other copy has exactly the declared `rate`.

**Test:** `tests/worker/test_unreported_parts.py::test_a_reduced_part_of_a_producer_that_missed_the_window_s_start_uncovers_it`
