# W129: A restarted placer has seen no anomaly

**Symptom:** Its dashboard said so, while the others listed alerts.

**Cause:** The page filled only the coverage from the other placers.

**Fix:** It also merges their alerts, and joins those that overlap.

**Tests:**

- `tests/placer/dashboard/test_browser_failover.py::test_other_placers_supply_what_a_restarted_or_partitioned_placer_has_missed`
