# R30: a restore on external etcd restores nothing

**Found by:** An independent model tester of the operator's tools.

**Symptom:** After the documented restore, `wait` succeeded, and the store was unchanged.

**Cause:** Moving the data directories does not empty external etcd, and `restore_file` was ignored if the store had an epoch.

**Fix:** A bootstrapped placer with a `restore_file` that has neither seen external etcd empty nor has a verified peer is not
ready, and names the remedy. The procedure now includes a new `key_prefix`. On real processes, `wait` now fails with the
old prefix, and the backup is restored with a new one.

**Cost:** If every placer restarts between the restore's commit and becoming ready, the restore must be repeated.

**Test:** `tests/placer/test_storage.py::test_a_placer_is_not_ready_if_external_etcd_prevents_its_restore`
