# W100: A late copy skips the union

**Found by:** An independent model tester of the clients.

**Symptom:** A sealed copy of 9 readings arrived 910 ms after the window and was covered, although the leaf had a healthy gateway's
unsealed row of 10.

**Cause:** The request for raw readings timed out after half of the time until the release, which was 0.

**Fix:** No wait is shorter than 5% of the deadline. A timeout discards a PARTIAL copy only if it is smaller than a sealed one, and
if its producer has not acknowledged the request. A late copy's wait ends only once the awaited producer has sent nothing for 35% of
the deadline.

**Cost:** A copy that arrives in the last 5% of the deadline is lost if another producer is awaited and silent. A redundant producer that
crashes between its acknowledgement and its reply costs that window.

**Tests:**

- `tests/worker/test_sender_patterns.py::test_a_sealed_copy_is_not_covered_while_an_unsealed_one_is_larger`
- `tests/worker/test_sender_patterns.py::test_a_late_copy_does_not_time_out_a_producer_that_has_just_claimed_its_source`
- `tests/worker/test_sender_patterns.py::test_a_producer_that_has_acknowledged_the_request_for_its_readings_is_not_timed_out`
