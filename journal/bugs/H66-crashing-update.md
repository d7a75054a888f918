# H66: crashing update

**Found by:** An independent model tester.

**Symptom:** An update whose constructor or `restore_state` raised was committed, which stopped the output or destroyed the state.

**Cause:** The staged instance's error marked the primary as failing, so the placer saw nothing to lose. That instance first
restored the state after the commit.

**Fix:** It restores the latest snapshot before it is ready, and its error is reported separately and refuses the update.

**Tests:**

- `tests/simulation/test_operator_state.py::test_an_update_whose_instance_crashes_changes_nothing`

**Cost:** An update restores the state twice.
