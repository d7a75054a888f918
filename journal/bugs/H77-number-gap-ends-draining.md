# H77: a gap in the epoch numbers ends draining

**Found by:** An independent model tester, from the code. It was reproduced on the worker's core, not on real processes.

**Symptom:** The first epoch after a store's recovery dropped the previous epoch's open windows at once, so they depended on the replay.

**Cause:** A worker kept the epochs whose numbers were at most 2 below the current one, and a recovery skips numbers.

**Fix:** It keeps the last two epochs that it has activated.

**Test:** `tests/worker/test_draining.py::test_a_gap_in_the_epoch_numbers_does_not_end_draining`
