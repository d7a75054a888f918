# W61: A gap between two history exports counted as uptime

**Found by.** An independent model tester, by reading the code.

**Symptom.** Failures in the gap were missing while its time counted, which lowered the estimates.

**Cause.** Nothing checked that the entries were consecutive.

**Fix.** Time between entries whose digests do not chain is unobserved. So is a domain's time before its first cluster
was added.

**Test.** `tests/importers/test_outages.py`, `test_a_gap_between_two_exports_is_no_uptime`.
