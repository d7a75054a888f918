# W34: Removed during request

**Found by:** An independent model tester.

**Symptom:** A report omitted the readings of a source that an update removed during the request.

**Cause:** The producer's `removed` count was not passed on.

**Fix:** Since 641c20b they are `unknown`. `unknown_names` now has the name too.

**Tests:**

- `tests/gateway/test_ingest.py::test_a_report_includes_a_source_that_is_removed_during_its_request`
