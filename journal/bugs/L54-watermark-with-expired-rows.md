# L54: Watermark with expired rows

**Found by:** An independent model tester, from the code.

**Symptom:** `?watermark_ns=` did not seal a source whose only rows in a large body had expired.

**Cause:** Decoders skip the names of expired rows.

**Fix:** They skip nothing if the request's watermark is of an open window. Cost: such rows are decoded in full.

**Tests:**

- `tests/gateway/test_ingest.py::test_a_watermark_applies_to_a_source_whose_rows_in_a_large_body_have_expired`
