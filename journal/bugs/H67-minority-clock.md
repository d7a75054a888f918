# H67: minority clock

**Found by:** An independent model tester.

**Symptom:** A restarted placer took fleet time from two of five workers while two others were cut off.

**Cause:** Without a previous value it used the median of the known clocks, and removed workers stopped counting at once.

**Fix:** It announces no time while the unknown clocks could move the median by over 0.4 s. Removed workers count as unknown for
60 s.

**Tests:**

- `tests/simulation/test_fleet_time.py::test_a_minority_of_wrong_clocks_does_not_set_fleet_time_while_correct_workers_are_cut_off`
