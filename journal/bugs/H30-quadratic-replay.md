# H30: Quadratic replay

**Found by:** An independent model tester.

**Symptom:** With a 90 s deadline, an epoch stalled the client for seconds.

**Cause:** The replay was quadratic, and ran in one callback.

**Fix:** Fixed in 641c20b: the replay of old windows is paced, and omits what a worker has.

**Tests:**

- `tests/transport/delivery/test_pacing.py::test_only_windows_far_from_their_end_and_deadline_are_deferred_and_all_run_in_steps`
