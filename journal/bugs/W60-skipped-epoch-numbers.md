# W60: Skipped epoch numbers fired `FrequentEpochs`

**Found by.** The developer, while reading the code for related bugs.

**Symptom.** With `promtool`, a skip of 1,000 numbers counted as 1,000 commits.

**Cause.** The rule subtracted two epoch numbers, and a recovery of the store skips some.

**Fix.** It sums the steps below 1,000.

**Test.** `tests/monitoring/alert_cases.yml`, "skipped epoch numbers are not a burst of epochs".
