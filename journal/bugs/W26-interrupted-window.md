# W26: Interrupted window

**Found by:** An independent model tester.

**Symptom:** A window that a suspension interrupted was covered after a longer deadline or a new sender address.

**Cause:** The gap was kept by client, and expired with the old deadline.

**Fix:** Since 641c20b, shedding declares gaps by source. A longer deadline now also reopens no expired window. The
original script passes but no longer causes an overload, so it was ported. The port posts finite values from
cached bodies, gives each pipeline a valuable silent source so that the other is shed first, counts `shed` as a refusal, and
fails its set-up without one. It passes, and shows 16 of 20 readings on 2e1f414.

**Tests:**

- `tests/gateway/test_ingest.py::test_a_watermark_covers_no_window_that_was_open_at_the_start_or_during_a_gap`
- `tests/client/test_updates.py::test_a_longer_deadline_reopens_no_window_whose_readings_were_refused`
