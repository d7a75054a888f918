# H140: An overload of all workers outlasts its cause

**Found by:** The simulator's overload test, after the failure timeouts had changed.

**Symptom:** Every message costs every worker 20 ms for 2 s. Two windows after that ends, coverage is 86%, and 0.29 coverage-seconds are lost in the next 2 s.

**Cause:** The workers stall for about a second each, at different times. Three of four are declared failed, one after another. The last sheds
operators until the others are readmitted. At 5 ms per message nothing is lost after the end.

**Still open.**

**Test:** `test_coverage_is_complete_two_windows_after_an_overload_of_all_workers[0.02]` in `tests/simulation/test_short_deadlines.py`, an expected failure
