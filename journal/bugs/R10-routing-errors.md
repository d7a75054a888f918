# R10: routing errors

**Found by:** An independent model tester of the gateway.

**Symptom:** 404 and 405 bodies were not JSON.

**Cause:** The router's responses were not converted.

**Fix:** A middleware converts them.

**Tests:**

- `tests/gateway/http/test_responses.py::test_routing_errors_have_a_json_body`
