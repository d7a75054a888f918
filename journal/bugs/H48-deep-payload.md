# H48: deep payload

**Found by:** An independent model tester.

**Symptom:** A payload nested just under the recursion limit ended every worker.

**Cause:** It passed the operator's check, and failed where the stack was deeper.

**Fix:** A payload has at most 200 levels. A deeper one fails only its operator's window.

**Tests:**

- `tests/operators/test_execution.py::test_the_nesting_of_a_payload_is_limited`
