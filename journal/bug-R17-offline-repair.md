# R17: `plan --previous` differs from a placer's repair (open)

**Found by.** An independent model tester of placement, the classifier and monitoring.

**Symptom.** After an earlier failure, many assignments differ.

**Cause.** A placer starts from the fallback whose links are open, and from its standbys. A placement file has neither.

**Fix.** None was tried. Ignoring them in the placer would lose state and windows, so the fix is to export both in
`status` and read them in `plan`.

**Test.** `tests/placer/planning/test_proposal.py`,
`test_the_offline_repair_equals_the_placers_after_an_earlier_failure`, an expected failure.
