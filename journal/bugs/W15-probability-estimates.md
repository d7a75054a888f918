# W15: Failure probabilities counted time that was not observed

**Found by.** An earlier acceptance check.

**Symptom.** An end in 2099 made estimates 70 times too low. Drained restarts were failures, new clusters had earlier
uptime, and time columns were ignored.

**Cause.** The period was the log's span, and the history did not record drains or additions.

**Fix.** The period ends now, history entries list drained and added clusters, and date and time columns are joined.

**Test.** `tests/importers/test_outages.py`, `test_future_times_are_not_observed` and the two tests after it.
