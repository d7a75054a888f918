# W124: `evaluate` repaired onto a drained domain

**Symptom.** With one power domain drained, `evaluate` said that losing another sheds nothing, while `plan` shed 12 operators.

**Cause.** It always used the whole inventory. The docs named an option `--failed` that it lacked.

**Fix.** `--failed` removes that capacity, and its placers and gateways, from the table, the shortfall and the machine gains.
A placement that still uses it is repaired first; otherwise its displaced operators would count in no row.

**Test.** `tests/cli/test_planning.py`, the tests of `evaluate` with a failed domain.
