# H2: slow operator

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** An operator that took 250 to 600 ms, or 5 s to load, caused false worker failures.

**Cause:** It ran on the event loop that answers probes.

**Fix:** Every kind except `aggregate` runs in child processes. In one run on real processes, with a 5 s import and calls of 250
and 600 ms, no worker failed and another pipeline lost no window. The classifier at 32 metrics was not run again.

**Tests:**

- `tests/worker/operators/test_processes.py::test_operators_behind_a_hung_call_answer_while_it_still_runs`
