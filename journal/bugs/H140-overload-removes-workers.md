# H140: An overload of all workers outlasts its cause

**Found by:** The simulator's overload test, after the failure timeouts had changed.

**Symptom:** Every message costs every worker 20 ms for 2 s. Two windows after that ends, coverage is 86%, and 0.29 coverage-seconds are lost in the next 2 s.

**Cause:** The workers stall for about a second each, at different times. Three of four are declared failed, one after another. The last sheds
operators until the others are readmitted. The fleet's median delay would have raised the timeouts, but only answered probes count towards it, and few were.

**Fix:** While most members keep answering very late, each late one has the timeout of a busy worker, 2 s. Its removal could only move the overload.

**What remains:** A stall of over 2 s is still a failure. The test's longest is 1.9 s.

**Test:** `test_coverage_is_complete_two_windows_after_an_overload_of_all_workers[0.02]` in `tests/simulation/test_short_deadlines.py`
