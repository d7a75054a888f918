# W107: an invalid backup hides the frames that a PMU's reconnection cost

**Found by:** An independent model tester of the clients.

**Symptom:** While a backup concentrator marked a station invalid, 7 of 8 reconnections of the primary left a window covered with 45
to 47 of 50 frames.

**Cause:** The backup counted as a carrier for as long as it was connected, so the series kept its allowance for missing frames.

**Fix:** That allowance no longer applies to an interruption: a backup must send every skipped frame. See
[W117](W117-pmu-reconnection-after-a-backup-stall.md). The tester's script passes.

**Tests:**

- `tests/gateway/test_c37118.py::test_a_backup_that_is_silent_or_invalid_bridges_no_reconnection`
- `tests/gateway/test_c37118.py::test_an_invalid_backup_ends_no_window_whose_last_frames_a_reconnection_cost`
