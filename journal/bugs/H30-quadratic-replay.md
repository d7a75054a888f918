# H30: Quadratic replay

**Found by:** An independent model tester.

**Symptom:** With a 90 s deadline, an epoch stalled the client for seconds.

**Cause:** The replay was quadratic, and ran in one callback.

**Fix:** Fixed in 641c20b: the replay of old windows is paced, and omits what a worker has.

**Tests:**

- `tests/worker/test_long_deadlines.py::test_a_new_epoch_recomputes_old_windows_at_a_limited_rate_and_the_newest_first`
