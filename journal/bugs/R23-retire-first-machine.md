# R23: retire first machine

**Found by:** An independent model tester of the operator's tools.

**Symptom:** Retiring any machine but the last evicted one that stayed, and shed an operator. A later replacement
machine got the gap's index.

**Cause:** An inventory has only a count, so the placers drop stopped machines, then drained ones, then the highest
indices. The guide stopped the machine last. `configure` always gave the lowest free index.

**Fix:** The guide drains and stops the machine before `inventory apply`; the script, ported to that order, sheds
nothing. The former order still evicts the highest index. A new host takes the index of one that the same run removes.

**Tests:**

- `tests/deployment/test_identities.py::test_a_replacement_machine_gets_the_replaced_index_and_not_that_of_a_retired_one`
- `tests/simulation/test_machine_identity.py::test_a_retired_machine_leaves_a_gap`
