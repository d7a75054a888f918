# W32: Window length rollback

**Found by:** An independent model tester.

**Symptom:** Changing `window_ms` and changing it back delivered windows twice.

**Cause:** Each change replaced the selector.

**Fix:** The selector keeps the end of its last result.

**Tests:**

- `tests/client/test_updates.py::test_a_restored_window_length_repeats_no_result`
