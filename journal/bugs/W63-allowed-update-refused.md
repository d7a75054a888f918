# W63: An update of `allowed` could not move a classifier

**Found by.** An independent model tester.

**Symptom.** It was refused with "no machine has the free memory", while its dry run succeeded.

**Cause.** The preparation epoch checked the new instance against the old `allowed` list. A dry run skipped that step.

**Fix.** The pipeline is staged, and its learners follow the new lists. A dry run plans the preparation too.

**Test.** `tests/placer/api/test_reports.py`, `test_an_update_of_allowed_moves_a_classifier_as_its_dry_run_says`.

**Cost.** The new cluster receives the operator's state before the update is committed.
