# W77: A closed producer's part is lost in a move

**Found by:** An independent model tester of the core.

**Symptom:** A sender moved to another producer, the first one closed, and the leaf was drained. The window had 14 of 20 readings
at coverage 1.0.

**Cause:** Only the previous worker had the closed producer's readings, or knew of them.

**Fix:** The list of W74 also names the producers that have readings of the window, unless the source is redundant and the
receiver's copy lacks none of them. The new worker does not cover the source without their rows.

**Cost:** That window stayed uncovered, until W92's fix had workers replay the closed producer's part.

**Test:** `tests/worker/test_peers.py::test_a_part_that_a_closed_producer_gave_to_the_previous_worker_is_not_omitted`
