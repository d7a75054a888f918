# H14: Etcd versions

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** etcd 3.6 panicked after a rejoin, and `up` hung on 3.7.

**Cause:** The store edited etcd's files.

**Fix:** It reads and writes none, and checks the version first. Data of release 0.1 is refused untouched on 3.6 and later, and `status` says why.

**Tests:**

- `tests/store/test_supervisor.py::test_missing_or_old_executable_is_reported`
- `tests/store/test_supervisor.py::test_first_format_is_refused_untouched_by_an_etcd_that_cannot_read_it`
- `tests/store/test_rejoin.py::test_rolling_upgrade_through_every_minor_version_and_a_full_restart_across_them`
