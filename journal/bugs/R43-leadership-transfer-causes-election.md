# R43: A placer's own transfer of etcd's leadership could make it resign

**Found by:** The project's own run of CI. `test_a_full_size_solve_causes_no_election_and_no_false_detection` failed once with etcd 3.7.

**Symptom:** A healthy leading placer resigned 4 s after its election. Another led 15 ms later.

**Cause:** A placer that has led for 2 to 4 s moves etcd's leadership to its own member. etcd then fails each pending linearizable read with
"leader changed", which its source calls retryable. The supervisor's probe took that for a lost quorum.

**Fix:** The probe repeats its read once after that error. With three real members that were probed continuously during about 15 transfers,
the failed probes fell from 27 to 0.

**Test:** `tests/store/test_quorum_probe.py`
