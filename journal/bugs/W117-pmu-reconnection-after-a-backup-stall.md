# W117: a backup that has just stalled hides the frames that a PMU's reconnection cost

**Found by:** An independent model tester of W107's fix.

**Symptom:** A backup fell silent 110 ms before the primary closed its connection. 8 of 8 windows were covered with 46 or 47 of 50 frames.

**Cause:** W107's first fix took a recent copy as proof that the backup would send the skipped frames.

**Fix:** A series records the instants that an interruption skipped, and a backup must send each one. They become a gap after 0.25 s or
`allowed_lateness_ms`, whichever is longer, and at the latest with the reading that would seal their window. No watermark passes them.
The tester's script passes.

**Tests:**

- `tests/gateway/test_c37118.py::test_a_backup_that_is_silent_or_invalid_bridges_no_reconnection`
- `tests/gateway/test_c37118.py::test_a_lagging_backup_must_send_every_frame_that_a_reconnection_cost`
