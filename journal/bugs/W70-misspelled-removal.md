# W70: removing a misspelled name succeeds

**Found by:** An earlier tester, once, after a placer's restart. It did not recur on real processes; the test reproduces it.

**Symptom:** `undeploy` of a name that was never deployed exited 0. `undrain` has the same fault.

**Cause:** An outdated version counted as a sign that an earlier attempt had removed the object. But a recovery of the store
between the client's two requests changes every version.

**Fix:** That holds only if the object has request records. Otherwise the request fails with the conflict that says that its
version precedes a restore.

**Test:** `tests/placer/api/test_changes.py::test_removing_an_unknown_name_fails_although_a_recovery_has_changed_its_version`
