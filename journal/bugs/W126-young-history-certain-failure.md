# W126: A young history gave every cluster a failure probability of 100%

**Symptom.** `estimate-probabilities --since` a month ago, on a history of seconds without an outage, wrote 1.0 everywhere.

**Cause.** The check against the horizon used the period, but the time before the first epoch is unobserved. The prior of half a
failure was divided by seconds of uptime.

**Fix.** The log must observe one entry of each kind for at least the horizon, or it is refused.

**Test.** `tests/importers/test_probabilities.py`, the long period that the log hardly observes.
