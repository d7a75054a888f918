# H75: `wait` ignores a loading standby

**Found by:** An independent model tester of the fix for L35.

**Symptom:** `roll_out` restarted an operator's standby and then its primary. That lost 16 windows of 500 ms with a 12 s load,
and 82 with 35 s. With the 12 s load, a pause of 15 s after each `wait` lost none.

**Cause:** `list_unreplicated_operators` checked only `holds_state`, which is true once the log has arrived.

**Fix:** It also lists an operator whose primary or warm standby is starting, unless the other one fails and neither has a state.

**Tests:** `tests/deployment/test_loading_standby.py`

**Cost:** Each step of a roll-out takes the operators' load time longer.
