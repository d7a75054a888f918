# H75: `wait` ignores a loading standby

**Found by:** An independent model tester of the fix for L35.

**Symptom:** `roll_out` restarted an operator's standby and then its primary. That lost 16 windows of 500 ms with a 12 s load,
and 82 with 35 s. With the 12 s load, a pause of 15 s after each `wait` lost none.

**Cause:** `list_unreplicated_operators` checks only `holds_state`, which is true once the log has arrived.

**Fix:** None; still open, and no code was tried. It should also list a primary or warm standby that is starting.

**Test:** `tests/deployment/test_loading_standby.py`, an expected failure.
