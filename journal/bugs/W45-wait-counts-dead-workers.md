# W45: `wait` said ready with dead workers

**Found.** An independent model tester of the operator's tools found it at 2e1f414. After a power loss it exited 0 with five of six workers dead. While the store refused writes, it let `roll_out` stop every worker.

**Cause.** It counted the workers that the last epoch names, and an epoch changes only after a grace period and a commit.

**Fix.** `status` has each cluster's `unheard_worker_count`: members that have not registered with this placer, or that it votes failed. `wait` counts them as down. It also needs a ready majority, whatever `--max-down-placers` says, and a status that is not stale. A worker that cannot reach the answering placer counts as down although it may run.

**Test.** `tests/deployment/test_readiness.py`, on the simulator. Both scripts pass on real processes.
