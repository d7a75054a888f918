# H1: operator crash cascade

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** An operator that segfaulted was moved on until the fleet was dead.

**Cause:** User code ran in the worker's process.

**Fix:** It runs in child processes, and the log and `status` name a failing one. See operator-state.md.

**Tests:**

- `tests/worker/operators/test_running_cluster.py::test_a_crash_is_named_everywhere_and_loses_only_its_own_sources`
