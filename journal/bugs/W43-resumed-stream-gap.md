# W43: resumed stream gap

**Found by:** An independent model tester of the gateway.

**Symptom:** A resumed stream reported a gap for results that memory held.

**Cause:** The replay moved on to the archive's oldest window.

**Fix:** The replay merges the archive and memory.

**Tests:**

- `tests/gateway/test_result_stream.py::test_buffered_windows_that_the_archive_lacks_are_no_gap`
