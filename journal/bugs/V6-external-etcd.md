# V6: External etcd

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** Plain HTTP was accepted off loopback, redirects were followed, backups held other applications' keys, and readiness ignored the store.

**Cause:** None of them was checked. Garbage collection also took any key under `blobs/`, `epochs/` or `history/` for its own.

**Fix:** TLS is required off loopback, redirects are refused, and each placer polls the store. Backups and garbage collection match the whole key's format.

**Tests:**

- `tests/store/test_external.py::test_placers_stay_within_their_prefix_and_are_ready_only_while_etcd_is_usable`
- `tests/store/test_backup.py::test_backup_omits_the_keys_of_other_applications`
- `tests/placer/api/test_changes.py::test_full_batches_of_updates_delete_their_garbage_and_no_other_applications_key`
