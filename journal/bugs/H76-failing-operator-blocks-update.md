# H76: a failing operator blocks unrelated updates

**Found by:** An independent model tester of the H66 fix.

**Symptom:** While one operator's constructor kept failing, an update that added a source to its pipeline was refused.

**Cause:** New sources need a new instance of every operator. The H66 fix refused an update whose instance failed, also if the
running version failed in the same way.

**Fix:** The error refuses no update if the failing primary has the same error, or has no state.

**Test:** `tests/simulation/test_operator_state.py::test_an_operator_that_already_fails_to_load_blocks_no_update`
