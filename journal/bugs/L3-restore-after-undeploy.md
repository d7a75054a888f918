# L3: Restore after undeploy

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** A restore after an `undeploy` exited 0 and restored nothing.

**Cause:** The placers adopted the workers' later epoch.

**Fix:** The restore commits the backup's documents under a higher number. L29 was the remainder.

**Tests:**

- `tests/deployment/test_running_deployment.py::test_a_restore_undoes_an_undeploy_that_the_running_workers_hold`
