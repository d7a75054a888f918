# L18: Backup of empty store

**Found by:** An independent model tester of the control plane.

**Symptom:** `backup` during a restore replaced the good file with 53 bytes, which `configure --restore` accepted.

**Cause:** An absent head was valid in both directions.

**Fix:** Export and decoding both refuse it.

**Tests:**

- `tests/store/test_backup.py::test_store_without_an_epoch_has_no_backup`
- `tests/store/test_backup.py::test_damaged_backup_is_refused_before_any_write`
