# R24: PMU lost request

**Found by:** An independent model tester of the gateway.

**Symptom:** One lost configuration request over UDP cost six windows.

**Cause:** The request was never repeated.

**Fix:** The unreleased UDP transport was removed. Over TCP a reply can still have a wrong checksum, so an outstanding
request is repeated with each second's probe.

**Tests:**

- `tests/gateway/test_concentrators.py::test_a_request_whose_reply_was_corrupted_is_repeated_and_costs_no_frame`
