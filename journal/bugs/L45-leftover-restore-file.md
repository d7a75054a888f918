# L45: Leftover restore file

**Found by:** An independent model tester of the fixes for W11 and L16.

**Symptom:** A single placer that had once been restored lost its disk, restored that old backup again unasked, and so undeployed the running pipelines.

**Cause:** SQLite and external etcd loaded `restore_file` without a bootstrap mark.

**Fix:** They need the mark if a worker or client holds an epoch. The documented restore always sets it. The fix was checked in the simulator only.

**Tests:**

- `tests/simulation/test_restores.py::test_an_empty_store_is_not_founded_while_a_process_holds_an_epoch`
