# W4: Split source

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** A source that was split between two gateways had 5 of 10 readings at coverage 1.0.

**Cause:** The first copy won, and a leaf did not know who else held readings.

**Fix:** A copy without exactly its rate waits for the source's recent producers. A producer claims a new source, sends
what it has as a PARTIAL copy, and releases a source that it no longer gets. A copy that resumes after another producer
is incomplete until that one reports. Cost: redundant results wait for the slower copy, up to 35% of the deadline, and a
row has one more byte. Still open above 128 partial sources per worker and window (L47).

**Tests:**

- `tests/worker/test_copies.py::test_the_first_copy_waits_for_a_producer_that_sent_the_previous_window`
- `tests/worker/test_copies.py::test_a_sender_that_returns_to_a_producer_within_a_window_does_not_cover_it`
- `tests/worker/test_copies.py::test_the_window_in_which_a_load_balancer_starts_to_split_a_source_is_whole`
- `tests/worker/test_copies.py::test_every_source_of_a_large_split_is_whole_or_not_covered`
