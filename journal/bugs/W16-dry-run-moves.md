# W16: Dry runs and reports omitted moves

**Found by.** An earlier acceptance check.

**Symptom.** Draining the root's worker reported "no operator affected", and an inventory's dry run omitted the
rebalance.

**Cause.** Reports compared clusters only, and only for the first epoch.

**Fix.** `moved` lists a move within a cluster with its two workers, and a dry run includes the rebalance.

**Test.** `tests/placer/api/test_reports.py`, `test_a_move_within_a_cluster_is_reported_with_its_workers`, and
`test_a_dry_run_includes_the_rebalance_that_follows`.
