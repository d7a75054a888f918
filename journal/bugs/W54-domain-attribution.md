# W54: Domain outages were counted twice or invented

**Found by.** An independent model tester of placement, the classifier and monitoring.

**Symptom.** 24 failures for 12 outages, and a domain blamed for clusters that were never down together.

**Cause.** A domain's row explained only cluster rows that started near it, and start times alone decided a common
cause.

**Fix.** A domain's failure starts when its last cluster went down, and counts only if it explains an outage that no
larger domain does. An inferred one needs a moment at which all clusters were down.

**Test.** `tests/importers/test_probabilities.py`, `test_outages_are_attributed_to_their_cause` and
`test_clusters_that_were_never_down_together_are_no_domain_failure`.
