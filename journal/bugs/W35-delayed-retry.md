# W35: Delayed retry

**Found by:** An independent model tester.

**Symptom:** A retry after 16 s was told `late` for a reading that had counted.

**Cause:** Reports expired with their windows, and 641c20b removed them.

**Fix:** A gateway keeps 32 MiB of reports per pipeline, without a time limit. `duplicate` is a boolean again, and
repeated readings are in `repeated`. Cost: a SHA-256 of each body.

**Tests:**

- `tests/gateway/test_ingest.py::test_a_repeated_body_gets_its_first_report_until_the_log_is_full`
