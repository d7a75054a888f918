# L66: clusters without a worker confirm a replaced placer's change

**Found by:** An independent model tester of the fix for L52.

**Symptom:** With two of four clusters not installed yet, a replaced placer that had lost every worker acknowledged an `undeploy`.

**Cause:** Clusters that never had a worker were not counted as lacking, but were counted in the total.

**Fix:** On SQLite and external etcd, they count in neither.

**Test:** `tests/placer/epochs/test_replaced_placer.py::test_clusters_that_never_had_a_worker_confirm_no_change`
