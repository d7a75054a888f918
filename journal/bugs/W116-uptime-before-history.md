# W116: The time before a truncated history counted as uptime

**Found by:** An independent model tester of the operator's tools, as a lead from reading the code.

**Symptom:** With `--since` before the oldest retained epoch, `estimate-probabilities` gave too low a probability: in the test,
100 s of uptime from 10 s of history.

**Cause:** Only the gaps between entries were unobserved.

**Fix:** So is the time before the first entry.

**Test:** `tests/importers/test_outages.py::test_the_time_before_a_truncated_history_is_no_uptime`
