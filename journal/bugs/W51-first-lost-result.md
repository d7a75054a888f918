# W51: The first lost sink result fired no alert

**Found by.** An independent model tester of placement, the classifier and monitoring.

**Symptom.** The counter was 1 and no alert fired.

**Cause.** The series began at 1, so it had no rate.

**Fix.** A gateway exports the series from its start, and the rule also fires on a new series above 0.

**Test.** `tests/monitoring/alert_cases.yml`, "a lost result before the first scrape of its series".
