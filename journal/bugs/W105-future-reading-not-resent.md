# W105: A refused reading between two repeated ones

**Found by:** An independent model tester of the clients.

**Symptom:** Three readings of a window were refused as `future`, and the sender repeated only the first and the last. The window
was covered with 9 of 10 readings.

**Cause:** The producer kept only the first and the last refused timestamp of each series and window.

**Fix:** It keeps every one, and the window is whole only if all have been accepted.

**Cost:** 8 bytes for each such refusal, until its window is sealed. Beyond 128 MiB, a further refusal makes its source's
windows up to that time incomplete even after a retry, as it already did beyond a million series and windows.

**Test:** `tests/client/producer/test_sealing.py::test_a_window_is_whole_only_if_each_future_reading_is_sent_again`
