# R16: Standbys shared a domain with their primaries after a repair

**Found by.** An independent model tester of placement, the classifier and monitoring.

**Symptom.** With `standby_budget`, displaced operators moved into their standby's domain, and no epoch corrected it.

**Cause.** The repair did not keep promoted operators in place, and kept every standby.

**Fix.** Promoted operators are pinned. A repair drops a standby that shares a domain with its moved primary, and an
adjustment then replaces it, also in pipelines of aggregates only.

**Test.** `tests/placer/planning/test_proposal.py`,
`test_a_repair_leaves_no_standby_of_an_aggregate_in_a_domain_of_its_primary`.
