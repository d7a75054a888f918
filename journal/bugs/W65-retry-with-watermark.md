# W65: Retry with watermark

**Found by:** An independent model tester.

**Symptom:** An immediate retry of a request with a watermark was told `late`.

**Cause:** 641c20b kept no reports.

**Fix:** See W35.

**Tests:**

- `tests/gateway/test_ingest.py::test_a_repeated_body_gets_its_first_report_until_the_log_is_full`
