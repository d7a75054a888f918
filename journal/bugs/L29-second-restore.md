# L29: Second restore

**Found by:** An independent model tester of the operator's tools.

**Symptom:** A second restore of one backup reused epoch 2,000,000 and restored nothing.

**Cause:** A placer without an epoch never asked the workers for theirs, so the number depended on the backup alone.

**Fix:** A restoring placer asks for it, and numbers skip as in L10.

**Tests:**

- `tests/simulation/test_restores.py::test_clients_follow_a_store_that_returns_to_one_epoch_twice_without_any_worker_of_the_last`
- `tests/simulation/test_restores.py::test_a_restore_keeps_the_running_workers_and_their_operators`
