# R17: `plan --previous` differed from a placer's repair

**Found by.** An independent model tester of placement, the classifier and monitoring.

**Symptom.** After an earlier failure, many assignments differed.

**Cause.** A placer starts from the fallback whose links are open and from its standbys, knows a complete placement while
operators are shed, and counts only a cluster's live workers. `plan` knew none of these, and neither did the what-if table.

**Fix.** `status` exports them as `repair_state`. `FailureRepair` applies them for `plan`, `evaluate` and the what-if table,
with the placer's own `repair_pinned` and `select_repair`. Ignoring them in the placer would have lost state and windows.

**Test.** `tests/placer/planning/test_proposal.py`: `test_the_offline_repair_equals_the_placers_after_an_earlier_failure` and
`test_the_offline_repair_and_the_what_if_table_predict_each_repair`.

**Cost.** `status --json` grows by an entry per operator of the fallback. `plan` of 0.2.1 refuses the new key.

**The what-if lead.** A row had once said 41% shed where the repair shed 21%; its input was not kept. In 750 random failures, the
table's `shed_share` differed from the placer's repair 28 times, by up to 2.2 points. With `FailureRepair` it never did.
