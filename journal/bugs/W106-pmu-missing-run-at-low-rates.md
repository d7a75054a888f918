# W106: a PMU window is covered although a run of over a tenth of it is missing

**Found by:** An independent model tester of the clients.

**Symptom:** Windows of 1 s were covered without 3 of 25, 2 of 15 or 1 of 5 consecutive frames.

**Cause:** The half period that tolerates jitter was added to the tenth of the window, so it could admit one more frame.

**Fix:** The tenth is first rounded down to whole frames. The tester's script passes.

**Test:** `tests/gateway/test_c37118.py::test_a_run_of_missing_frames_is_a_gap_exactly_if_it_exceeds_a_tenth_of_the_window`
