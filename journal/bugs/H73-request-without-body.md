# H73: Request without body

**Found by:** The project's own runs of the W23, W25 and W26 scripts on 641c20b.

**Symptom:** A gateway's second POST without a body blocked its event loop for good.

**Cause:** aiohttp shares one empty reader, whose `iter_chunks` ends only the first time.

**Fix:** An absent body is not read.

**Tests:**

- `tests/gateway/http/test_ingest_body.py::test_every_request_without_a_body_ends`
