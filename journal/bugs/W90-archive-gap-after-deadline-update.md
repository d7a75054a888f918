# W90: an archive query lists windows as absent after `deadline_ms` is raised

**Found by:** An independent model tester of W75's fix.

**Symptom:** After an update from 1 s to 20 s, `/results?coverage_below=1` listed 10 windows as a gap. All were then archived on time.

**Cause:** The deadline came from the newest archived result, which preceded the update.

**Fix:** `/results` uses the deployed pipeline's deadline.
The gateway also stores each new deadline in the archive, in a table that earlier releases ignore. `ridethrough archive` uses the
longer of that and the newest result's.

**Tests:**

- `tests/gateway/sinks/test_archive.py::test_a_raised_deadline_makes_no_window_a_gap_before_it_is_due`
