# W19: The dashboard stated what it could not know

**Found by.** An earlier acceptance check.

**Symptom.** Missing anomalies, 0 lost coverage-seconds after a restart, and healthy panels without a majority or with
silent sources.

**Cause.** It showed one placer's view of 16 outputs as the whole truth.

**Fix.** It monitors every classifier, fills gaps from the other placers, and marks panels as unknown. A loss in an
output that is neither selected nor its pipeline's first now also replaces the green banner; no test covers that last
case.

**Test.** `tests/placer/dashboard/test_browser.py` and `test_browser_failover.py`.
