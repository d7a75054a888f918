# H6: slow or unreachable workers

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** A gradually slower domain, or a worker with an unreachable address, kept its operators.

**Cause:** A slow domain counted as shared overload, and admission did not test the data path.

**Fix:** Groups are evacuated, and a worker joins only after a path probe. See evacuation.md.

**Tests:**

- `tests/simulation/test_evacuation.py::test_the_smallest_slow_group_leaves_in_one_epoch_and_returns_in_one`
- `tests/simulation/test_evacuation.py::test_a_worker_joins_only_once_other_workers_can_reach_it`
