# R35, first part: Differing copies are united

**Found by:** An independent model tester of the core.

**Symptom:** Two producers had different values for the same timestamps, and each missed a reading. Every result mixed their values.
The manual of 0.1.0 said that one copy is used whole.

**Cause:** The fix of W4 unites differing copies.

**Decision:** The union stays. Either copy alone would lack an accepted reading, which breaks the promise of exact coverage. Each
reading still counts once. The upgrade notes of 0.2.0 now state the change.

**Test:** `tests/worker/test_copies.py::test_redundant_producers_that_each_miss_readings_lose_nothing_when_one_fails`
