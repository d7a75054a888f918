# W12: archive incident query

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** `archive --coverage-below 1` omitted late and absent windows.

**Cause:** The query filtered stored rows by coverage alone.

**Fix:** Reports generate gaps, also at the interval's ends, and count a late result as 0.

**Tests:**

- `tests/gateway/sinks/test_archive.py::test_the_incident_query_includes_late_and_absent_windows`
