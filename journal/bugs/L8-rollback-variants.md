# L8: Rollback variants

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** A stalled member, an abandoned log or paused members lost a write or forked reads.

**Cause:** etcd restarted on old logs, and timeouts chose between them.

**Fix:** etcd always starts empty, and each request compares the generation. See [store-generations.md](../store-generations.md).

**Tests:**

- `tests/simulation/test_lost_disks.py::test_no_acknowledged_change_is_lost_while_any_disk_has_it`
- `tests/store/test_rejoin.py::test_paused_members_of_an_earlier_generation_serve_nothing_and_rejoin`
