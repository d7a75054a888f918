# H119: a device that streams across connections is never read again

**Found by:** An acceptance check with a device that answers CFG-2 only while it is stopped.

**Symptom:** After the gateway's restart, there was no result.

**Cause:** The gateway never sent the stop command, and did not repeat a connection's first request.

**Fix:** That request is repeated each second, after a stop command if data frames have arrived. The configuration is followed by the start command, as before.
A stop at each connection's start would save a second, but would interrupt the other clients of a shared serial line.

**Test:** `tests/gateway/connectors/c37118/test_c37118.py::test_a_streaming_device_that_does_not_answer_is_stopped_and_started_again`
