# W11: Empty or cut off placer

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** A cut-off placer, or a single one with an empty disk, answered as if it were current.

**Cause:** The first part is L13. A single placer founded a store at once, and then superseded the workers' epoch with one that had no pipeline.

**Fix:** Without a bootstrap mark, SQLite and external etcd are founded only after the workers have had time to report, and only if no worker or client holds an epoch. The previous test required the empty placer to become ready, and was replaced.

**Cost:** A first start without `--bootstrap` needs a worker, and takes at least 5 s.

**Tests:**

- `tests/simulation/test_restores.py::test_an_empty_store_is_not_founded_while_a_process_holds_an_epoch`
- `tests/store/test_rollback.py::test_single_placer_with_an_empty_disk_founds_no_store_until_it_is_bootstrapped`
