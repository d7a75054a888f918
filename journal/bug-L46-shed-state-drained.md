# L46: shed state drained

**Found by:** An independent model tester of the L31 fix.

**Symptom:** Draining the worker that holds a shed operator's only copy destroys its state.

**Cause:** Only a primary sends a state to a new standby, so that copy cannot move.

**Fix:** None; still open, and no code was tried. Refusing such a drain would be the smallest change.

**Tests:**

- `tests/simulation/test_open_failover_bugs.py::test_a_shed_state_survives_a_drain_of_its_worker`
