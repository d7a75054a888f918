# R28: a Last-Event-ID that is not UTF-8 opens a stream

**Found by:** A lead of an independent model tester of the gateway, reproduced on real processes by the gateway's
developer.

**Symptom:** Such a header got 200 instead of 400.

**Cause:** aiohttp omitted the invalid bytes when the header was forwarded to the output process.

**Fix:** They are replaced with `?`, so the id is refused.

**Tests:**

- `tests/gateway/http/test_proxy.py::test_an_event_id_that_is_not_utf_8_stays_invalid_when_it_is_forwarded`
