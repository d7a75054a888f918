# W114: One part of a split source wins in the window of an update

**Found by:** An independent model tester of the clients.

**Symptom:** A split source was covered with 1 of 10 readings, if another source of that worker was below its rate.

**Cause:** Not traced in full. The other source postponed the merge time, so one part was selected while the leaf held the other.

**Fix:** That of W111: no source is covered while one of its copies waits. The tester's script passes with it.

**Test:** `tests/worker/test_sender_patterns.py::test_a_union_of_incomplete_parts_waits_for_the_complete_one` shows that rule.
