# H68: hung output process

**Found by:** An independent model tester of the gateway.

**Symptom:** A stopped output process was never replaced, and `/healthz` answered 200.

**Cause:** Its supervisor waited only for an exit.

**Fix:** The gateway probes it. Two failed probes make `/healthz` 503, and after four it is killed, which discards its
queues.

**Tests:**

- `tests/gateway/http/test_proxy.py::test_an_output_process_that_stops_answering_is_reported_and_killed`
