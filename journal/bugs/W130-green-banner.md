# W130: The banner is green during an alert

**Symptom:** It was green with an active alert, or with one of three placers dead.

**Cause:** Banners described only workers, operators, links and coverage.

**Fix:** Alerts, alarms, unreachable placers and failed gateways have banners.

**Tests:**

- `tests/placer/dashboard/test_browser.py::test_alerts_of_another_pipeline_and_of_a_late_output_are_counted`
- `tests/placer/dashboard/test_browser_failover.py::test_other_placers_supply_what_a_restarted_or_partitioned_placer_has_missed`
