# H71: Founders cannot connect

**Found by:** An independent model tester of the operator's tools.

**Symptom:** A placer with an outdated etcd authority kept a healthy one in a generation that could not start, for over 30 s after the third placer's return.

**Cause:** An attempt ended only at its timeout, which had grown to 80 s.

**Fix:** Founders that have had no quorum for 2 s start again when another placer waits, and include it.

**Cost:** The raised election timeout stays until all placers restart together.

**Tests:**

- `tests/store/test_quorum_timer.py::test_founders_without_a_quorum_start_again_with_a_placer_that_has_returned`
