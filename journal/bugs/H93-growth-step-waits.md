# H93: the procedure that gives a single placer peers blocks in `wait`

**Found by:** An independent model tester of the fix for L51, and the second run of H23's reproduction.

**Symptom:** The `ridethrough wait` before the single placer's restart timed out.

**Cause:** The new placers answered but could not be ready yet. The fix for L51 had added that step, to restart the host's workers first.

**Fix:** The step installs only the placer, so it needs no `wait`.

**Test:** `tests/deployment/test_placer_changes.py::test_single_placer_moves_and_gets_peers` follows the steps.
