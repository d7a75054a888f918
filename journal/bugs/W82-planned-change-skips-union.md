# W82: A planned change skips the union

**Found by:** An independent model tester of the core.

**Symptom:** A deploy or drain just after a window's end covered a source of two healthy producers with 4 or 9 of 10 readings.

**Cause:** The draining leaf timed out a redundant producer that reported to the new worker. The new leaf knew no second producer.

**Fix:** A draining leaf times out no producer. For the new leaf, see W74 and W83.

**Tests:**

- `tests/worker/test_peers.py::test_a_draining_leaf_does_not_time_out_a_redundant_producer_that_reports_to_the_new_worker`
- `tests/worker/test_peers.py::test_a_sender_that_moves_around_the_crash_of_its_leaf_keeps_both_parts`
