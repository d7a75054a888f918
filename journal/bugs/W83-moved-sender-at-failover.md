# W83: A sender moves while its leaf fails

**Found by:** An independent model tester of the clients.

**Symptom:** A sender changed its gateway in the window in which the leaf's worker failed. The result had 7 of 10 readings.

**Cause:** As W74. If the worker was already down, however, no leaf has ever known both producers.

**Fix:** After a move, a producer lists the sources whose rows are RESUMED, REOPENED or below their rate. The new leaf lets those wait
for 35% of the deadline, or half of the remaining time, so that another producer's replay can arrive.

**Cost:** Sources that skip windows or are below their rate have that delay in the windows around a move.

**Still open, as part of W78:** The sender leaves and returns while the leaf is down, and the first producer's copy, of a source
without a `rate`, is replayed first. That copy looks ordinary, so only a delay of every replay would help.

**Test:** `tests/worker/test_peers.py::test_a_sender_that_moves_around_the_crash_of_its_leaf_keeps_both_parts`
