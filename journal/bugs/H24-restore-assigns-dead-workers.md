# H24: Restore assigns dead workers

**Found by:** An independent model tester of the control plane.

**Symptom:** A restore moved operators to workers that had failed since the backup.

**Cause:** It built on the backup's worker table.

**Fix:** It takes the workers and replicas from the running epoch, or starts with no worker if none holds one.

**Tests:**

- `tests/simulation/test_restores.py::test_a_restore_keeps_the_running_workers_and_their_operators`
