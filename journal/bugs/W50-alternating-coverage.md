# W50: Coverage that alternated between 0 and 50% fired no alert

**Found by.** An independent model tester of placement, the classifier and monitoring.

**Symptom.** No alert in 70 s.

**Cause.** `CoverageCritical` excluded 0, so each change restarted both rules' timers.

**Fix.** It includes 0, until coverage has been 0 for a minute.

**Test.** `tests/monitoring/alert_cases.yml`, "coverage that alternates between 0 and a half".

**Cost.** A total outage fires both alerts for its first minute.
