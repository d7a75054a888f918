# L19: Placer change lowers epoch

**Found by:** An independent model tester of the control plane.

**Symptom:** A restore onto changed placers lowered the epoch from 34 to 6.

**Cause:** The workers' number never reached the leader.

**Fix:** As for L10: the number no longer depends on hearing them.

**Tests:**

- `tests/simulation/test_restores.py::test_clients_follow_a_store_that_returns_to_one_epoch_twice_without_any_worker_of_the_last`
- `tests/deployment/test_running_deployment.py::test_a_restore_overrides_the_running_workers_newer_epoch_and_can_change_the_placer_count`
