# W17: The what-if table assumed a repair that would not happen

**Found by.** An earlier acceptance check.

**Symptom.** It predicted a small loss for a failure that takes the placer majority, or with `repair = false`.

**Cause.** It knew neither the placers' hosts nor that setting.

**Fix.** Both are inputs of the table and of the shortfall probability. A row that sheds now runs the whole repair
instead of its first step.

**Test.** `tests/solver/repair/test_failover.py`, `test_without_repair_the_loss_of_a_failure_remains`.

**Cost.** Rows that shed take longer.
