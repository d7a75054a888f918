# H46: producer evicts workers

**Found by:** An independent model tester.

**Symptom:** One producer that blocked, or was itself cut off, got healthy workers evicted.

**Cause:** A single client's report of a silent link sufficed.

**Fix:** An evacuation needs two lasting late links or failed path probes, and never sheds more than it saves. See evacuation.md.

**Tests:**

- `tests/simulation/test_evacuation.py::test_the_reports_of_one_client_move_nothing`
