# L57: an update is committed unchecked while the primary reloads

**Found by:** A lead of an independent model tester, from reading the fix for H76. The simulator confirmed it and showed the first case.

**Symptom:** An operator's process had crashed and took 8 s to load again. An update whose instance could not restore the state was
committed meanwhile, instead of being refused. An update that could not load at all was committed if the running version's first
load had failed once.

**Cause:** The handover stopped waiting for an operator whose primary was not ready, because it has no results to lose. It still has
its state to lose. And a single error of a primary without state counted as a version that cannot load.

**Fix:** While the primary has a state or awaits one, an update waits until its instance has restored that state or has failed. Only a
primary that has failed repeatedly without a state excuses another error of the update.

**Tests:** In `tests/simulation/test_operator_state.py`:

- `test_an_update_is_checked_against_the_state_while_the_primary_reloads`
- `test_one_failed_load_of_the_running_version_does_not_excuse_an_update_that_cannot_load`

**Cost:** Such an update takes as long as the operator needs to load, as it does while the primary is ready.
