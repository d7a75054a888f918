# H19: Hung etcd

**Found by:** An independent model tester of the control plane.

**Symptom:** A placer whose etcd hung stayed ready, and never restarted it.

**Cause:** Failed polls were ignored. Likewise, a single placer stayed ready with a full disk.

**Fix:** A failed poll ends readiness, and a member without a quorum restarts. After a failed SQLite call, a placer is ready only if a probe can write.

**Tests:**

- `tests/store/test_rollback.py::test_hung_etcd_makes_its_placer_unready_and_is_restarted`
- `tests/placer/test_storage.py::test_a_single_placer_has_no_usable_store_while_its_disk_is_full`
