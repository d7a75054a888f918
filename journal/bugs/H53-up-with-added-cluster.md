# H53: `up` hung after the inventory gained a cluster

**Found.** An independent model tester of the operator's tools found it at 2e1f414. It printed "2 of 3 workers have joined" until its timeout.

**Cause.** The check for another inventory's store noticed only missing workers. Surplus ones cannot join either, also where a cluster has gained machines.

**Fix.** The worker counts by cluster must equal the store's; otherwise `up` refuses.

**Test.** `test_store_with_other_machines_is_refused` in `tests/testbed/test_cluster_options.py`. `up_with_added_cluster_hangs` passes.
