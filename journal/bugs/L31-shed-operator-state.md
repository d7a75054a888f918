# L31: shed operator state

**Found by:** An independent model tester.

**Symptom:** A brief outage on a full fleet destroyed the state of operators that it shed.

**Cause:** An operator without a primary lost its standby too.

**Fix:** Its oldest replica stays as the standby, and sends the state to the next primary.

**Tests:**

- `tests/simulation/test_operator_state.py::test_a_shed_operator_returns_with_its_state`

**Limit:** A shed operator has one copy, and only if its worker has the `memory_mib` for it.
