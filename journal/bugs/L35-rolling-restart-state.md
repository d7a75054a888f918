# L35: rolling restart state

**Found by:** An independent model tester.

**Symptom:** The documented rolling restart destroyed states of 30 MB.

**Cause:** `wait` ignored standbys that were still empty, and a stopping worker left during the transfer.

**Fix:** `wait` needs both replicas of each state to hold it. A stopping worker finishes its transfers first, for at most 18 s.

**Tests:**

- `tests/simulation/test_operator_state.py::test_a_new_standby_is_reported_until_it_has_received_the_state`
