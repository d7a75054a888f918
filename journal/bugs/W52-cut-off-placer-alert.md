# W52: A cut-off placer raised an alert for an undeployed pipeline

**Found by.** An independent model tester of placement, the classifier and monitoring.

**Symptom.** `NoResults` fired.

**Cause.** Only that placer still exported the output, so its 0 was the best view.

**Fix.** The result alerts omit outputs that the placer with the highest epoch does not monitor.

**Test.** `tests/monitoring/alert_cases.yml`, "an output that only a placer with an old epoch monitors raises no alert".
