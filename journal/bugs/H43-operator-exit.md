# H43: operator exit

**Found by:** An independent model tester.

**Symptom:** `sys.exit()` in an operator ended every worker. Another `BaseException` left them running but dead.

**Cause:** Both the call and the node's driver caught only `Exception`.

**Fix:** Child processes already confined the damage. A `BaseException` now fails only its window, without a restart. The driver
reports any exception of its node as a failure, so the process exits. So does a worker that cannot activate an epoch, which would
otherwise report an epoch that it does not run.

**Tests:**

- `tests/operators/test_execution.py::test_a_base_exception_fails_only_its_window`
- `tests/transport/test_tcp.py::test_a_base_exception_of_the_node_is_reported_as_its_failure`
- `tests/worker/test_activation.py`
