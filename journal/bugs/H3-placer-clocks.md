# H3: placer clocks

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** Three placers' hosts that were 2 s off removed every correct worker.

**Cause:** Workers' clocks were judged against the placers'.

**Fix:** Every process follows the median of the workers' clocks. See fleet-time.md.

**Tests:**

- `tests/simulation/test_fleet_time.py::test_wrong_clocks_on_all_placers_all_clients_and_a_minority_of_workers_cost_nothing`
