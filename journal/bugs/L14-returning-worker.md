# L14: Returning worker

**Found by:** An independent model tester of the control plane.

**Symptom:** A worker that had missed a restore returned, and its epoch replaced an acknowledged deploy.

**Cause:** The restored store counted on from the backup, below the worker's number. A newly bootstrapped store, which counts from 1, had the same defect.

**Fix:** Numbers skip as in L10. A new store skips at its first admin change if some placer or worker has not been heard yet.

**Tests:**

- `tests/simulation/test_restores.py::test_clients_follow_a_store_that_returns_to_one_epoch_twice_without_any_worker_of_the_last`
- `tests/simulation/test_restores.py::test_a_new_store_overtakes_the_epoch_that_a_process_holds_from_the_previous_one`
