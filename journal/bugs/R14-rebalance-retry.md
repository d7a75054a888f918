# R14: A failed rebalance was never repeated

**Found by.** An independent model tester of placement, the classifier and monitoring.

**Symptom.** After a full disk, the expected loss stayed 20 times too high.

**Cause.** The timer was cleared before the attempt.

**Fix.** The timer is set 5 s ahead, and cleared only when the attempt ends without an error or a stop.

**Test.** `tests/simulation/test_rebalance_retry.py`.
