# H92: an update or a pause loses windows of a source with two rates

**Found by:** An independent model tester of H80's fix.

**Symptom:** Two healthy devices carried one source at 25 and 50 frames/s. It lost a window in 4 of 8 updates of another source, and in 5
of 5 pauses of the gateway for 1.3 s.

**Cause:** H80's fix took the faster device for absent if the slower one was read first: an update had removed both as carriers, and a pause
had let the timeout expire.

**Fix:** Only a lost connection or frame, or a lower rate, hands the period over at once. Otherwise the timeout, of 0.75 s, starts when the
slower device's timestamps lead by 0.25 s, and any reading of the faster one cancels it.

**Tests:**

- `tests/gateway/test_c37118.py::test_a_slower_device_that_is_read_first_after_a_pause_or_an_update_causes_no_gap`
