# W76: `/healthz` is 200 while a configured input cannot open

**Found by:** A lead of an independent model tester of the clients, reproduced on real processes by the gateway's developer.

**Symptom:** A gateway whose token lacked the producer role read no device for 12 s, and answered 200. `roll_out` would have
continued to the other gateway.

**Cause:** The check looked only at the inputs that were open.

**Fix:** It answers 503 if a deployed pipeline has configured inputs and its producer has failed or not opened within 5 s, and if
an adapter has kept failing for 5 s. A gateway whose pipeline is not deployed is idle, and answers 200.

**Tests:**

- `tests/gateway/test_inputs.py::test_a_configured_input_is_a_problem_until_it_runs`
