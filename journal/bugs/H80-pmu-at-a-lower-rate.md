# H80: no results after a C37.118 source's rate falls

**Found by:** An independent model tester of the clients.

**Symptom:** A device reconnected at 1 frame/s after 50, and 0 of 10 windows had a result. The same followed a failover to a
slower backup, whether the faster device closed its connection or fell silent.

**Cause:** A series kept the smallest period that it had ever seen, so no frame was a window's last, and no watermark advanced.

**Fix:** A slower carrier sets the period once the faster one has disconnected or stays behind (see H92). That declares a gap: a first
version without it covered the transition's window with 19 of 50 readings.

**Cost:** The transition loses one window, or two to three of 1 s if the faster device falls silent.

**Tests:**

- `tests/gateway/test_c37118.py::test_a_device_that_reconnects_at_a_lower_rate_declares_its_gap_and_advances_its_watermark`
- `tests/gateway/test_c37118.py::test_a_slower_backup_advances_the_watermark_only_after_the_faster_device_has_stopped`
