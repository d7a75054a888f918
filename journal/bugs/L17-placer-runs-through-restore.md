# L17: Placer runs through restore

**Found by:** An independent model tester of the control plane.

**Symptom:** A placer that kept running blocked the restore, and the history was lost.

**Cause:** Only the leader restored, and the running placer led. It could also write its epoch into any empty generation before a replica was copied there.

**Fix:** Any restoring placer restores. The running one has no evidence while a restore is pending, and no commit overwrites a store that is behind a reachable replica.

**Tests:**

- `tests/placer/epochs/test_empty_store.py::test_only_a_placer_that_was_told_to_founds_or_restores_a_store`
- `tests/placer/api/test_changes.py::test_no_commit_precedes_the_copy_of_a_replica_into_an_empty_store`
