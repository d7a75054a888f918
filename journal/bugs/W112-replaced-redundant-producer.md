# W112: A replaced redundant producer's copy is discarded after a move

**Found by:** An independent model tester of the core.

**Symptom:** A redundant producer was replaced, and the leaf drained 1 s later. The next window had 9 of 10 readings, at 81% of the deadline.

**Cause:** Both copies waited for the closed producer until 70%. The successor's was merged only as PARTIAL, and the timeout of the
request for raw readings discarded it, although its producer was running.

**Fix:** That of W100: no timeout discards the copy of a producer that has acknowledged the request.

**Test:** `tests/worker/test_sender_patterns.py::test_a_producer_that_has_acknowledged_the_request_for_its_readings_is_not_timed_out`
