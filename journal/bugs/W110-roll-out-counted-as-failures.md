# W110: A roll-out's restarts were counted as failures

**Found by:** An independent model tester of the operator's tools.

**Symptom:** After three roll-outs, `estimate-probabilities` found three outages of each cluster that has one host.

**Cause:** Only a drained cluster's downtime was planned ([W15](W15-probability-estimates.md)), and `roll_out` drains nothing.

**Fix:** A cluster that goes down in a `leave` epoch is unobserved until it returns. That also corrects existing exports.

**Limit:** A graceful stop that shares its epoch with another worker's failure still counts as one.

**Test:** `tests/importers/test_outages.py::test_a_graceful_stop_is_neither_a_failure_nor_uptime`
