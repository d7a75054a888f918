# W115: An update makes the draining leaf time out a reply

**Found by:** An independent model tester of the clients.

**Symptom:** An update between a redundant producer's unsealed report and the leaf's request gave a result with 9 of 10 readings.

**Cause and fix:** Those of W104. The tester's script passes.

**Test:** `tests/worker/test_sender_patterns.py::test_a_draining_leaf_does_not_time_out_a_producer_that_answers_its_successor`
