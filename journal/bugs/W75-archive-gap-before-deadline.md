# W75: an archive query reports windows that are not yet due

**Found by:** An independent model tester of the clients.

**Symptom:** With a deadline of 30 s, `--coverage-below 1` listed 13 windows as a gap. Their results were then archived on time.

**Cause:** The archive did not know the deadline. It assumed 10 s, assumed none if `until` was past, and ended each ongoing gap at
the present.

**Fix:** A gateway's results have `deadline_ms`, and a gap after the newest result ends with the last window that is due. The
format version is unchanged. If an earlier version wrote the newest result, the deadline is taken to be 10 s.

**Tests:**

- `tests/gateway/sinks/test_archive.py::test_a_gap_has_only_the_windows_that_are_due`
