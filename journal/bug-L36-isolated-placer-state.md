# L36: isolated placer state

**Found by:** An independent model tester.

**Symptom:** A 5 s partition of the only placer's domain restarts states whose replicas ran undisturbed elsewhere.

**Cause:** The placer starts the operators empty on the workers that it still hears. After the heal, the other workers discard
logs that predate their assignment.

**Fix:** None; still open, and no code was tried. Restoring the older log would replace a state that may already have produced
results, which needs a change to the replication rules and their model. Withholding the repair would break promise 5. Results do
report `restarted`.

**Tests:**

- `tests/simulation/test_open_failover_bugs.py::test_a_state_survives_the_isolation_of_the_placer_with_one_worker`
