# H104: `roll_out` checked only a host's first gateway

**Found by:** An independent model tester of the operator's tools.

**Symptom:** A setting with which a pair of second gateways could not start was rolled out to both, and `roll_out` succeeded.

**Cause:** It read the port from `gateway/`, but not from `gateway-1/` and later directories.

**Fix:** It requests `/healthz` from every gateway of the host.

**Test:** `tests/deployment/test_guide.py::test_a_roll_out_checks_every_gateway_of_a_host`
