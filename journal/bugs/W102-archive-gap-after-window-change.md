# W102: an archive query lists a running window as absent after `window_ms` is raised

**Found by:** An independent model tester of the clients.

**Symptom:** After a redeployment with windows of 10 s instead of 1 s, `/results` listed 7 s of the first window as a gap. It was then
archived on time.

**Cause:** The due time was rounded with the newest archived result's window.

**Fix:** It is rounded with the deployed window, which the archive stores with W90's deadline. The tester's script passes.

**Test:** `tests/gateway/sinks/test_archive.py::test_a_raised_deadline_makes_no_window_a_gap_before_it_is_due` (`window`)
