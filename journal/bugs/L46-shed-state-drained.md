# L46: shed state drained

**Found by:** An independent model tester of the L31 fix.

**Symptom:** Draining the worker that held a shed operator's only copy destroyed its state. Stopping that worker, or removing its
cluster from the inventory, did too.

**Cause:** A shed operator got no new standby, and only a primary sent a state to one.

**Fix:** Any epoch but a failure's gives it a new standby, to which the former holder offers its log (see L36). A stopping worker
waits for that epoch and for the transfer. If no worker has room, the former holder keeps the log for as long as it runs.

**Test:** `tests/simulation/test_state_resumption.py::test_a_shed_state_survives_the_retirement_of_its_worker`. The finder's
script passes on real processes.

**Limit:** `drain` returns before the transfer ends, so a crash of the drained worker in that moment still loses the only copy.
