# R46: An intermittent operator error leaves no record

**Symptom:** The dashboard showed it for 1 s.

**Cause:** A worker reported an error only until the next successful evaluation.

**Fix:** It also reports the count of errors, and the latest with its time. So the record survives a placer's restart, but not
the operator's move.

**Tests:**

- `tests/placer/dashboard/test_browser.py::test_a_failing_operator_its_resources_and_a_drain_are_shown`
