# L16: Placer boots during restore

**Found by:** An independent model tester of the control plane.

**Symptom:** A placer that booted during a restore founded an empty store, or loaded its own older backup.

**Cause:** The leader decided from its own file. Its intact replica could also fill the store before the second restoring placer had started.

**Fix:** Placers report their backup's digest. Only a bootstrapped placer restores, and only an agreed backup. None founds a store beside a restoring peer. An intact replica waits while the restoring and the absent placers could form a majority.

**Cost:** A restore that is begun on one placer while another is down must be finished or cancelled.

**Tests:**

- `tests/placer/epochs/test_empty_store.py::test_only_a_placer_that_was_told_to_founds_or_restores_a_store`
- `tests/placer/epochs/test_empty_store.py::test_an_intact_replica_is_not_used_while_a_majority_may_restore_a_backup`
