# L56: a substitute replica delays results past their deadline

**Found by:** An independent model tester of the fix for L36, which caused it (9cbc257).

**Symptom:** Half of the workers crashed, with both replicas of a stateful operator. Two 2 s windows after the repair had no
complete result on time, in two of two runs. d46e064 lost none in three.

**Cause:** `Resumption.record_input` delayed evaluation by up to 4 s, and ignored the window's release time.

**Fix:** A substitute evaluates at once, and only its output waits for an offer. Each window waits for at most half of the time
that it has left at its first input, after the share of its consumers.

**Test:** `tests/simulation/test_state_resumption.py::test_a_substitute_delays_no_result_past_its_deadline_after_half_of_the_workers_crash`.
The finder's script and that of L36 pass on real processes.

**Cost:** If an offer arrives later than that, a provisional result of the substitute reports `restarted` before the state is
resumed. That happened after 1 of 28 simulated partitions of the placer, of 4 to 9 s, with deadlines of 0.5 and 1 s.
