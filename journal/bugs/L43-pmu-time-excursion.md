# L43: PMU time excursion

**Found by:** An independent model tester of the gateway.

**Symptom:** Three frames dated 4 s ahead discarded five windows.

**Cause:** The first fix of L30 accepted the third outlier as a clock step, and declared a gap up to its timestamp.

**Fix:** An outlier declares a gap only up to the time that it should have had. A lasting step is accepted once it has
lasted as long as its size, so it costs the windows of twice that time.

**Tests:**

- `tests/gateway/test_concentrators.py::test_frames_with_a_wrong_time_uncover_no_later_window`
