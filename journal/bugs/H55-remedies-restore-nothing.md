# H55: A wider `allowed` or a higher capacity restored nothing

**Found by.** An independent model tester of placement, the classifier and monitoring.

**Symptom.** Unless every shed operator fitted afterwards, all stayed shed, and no rebalance followed.

**Cause.** `_extend_previous` discarded a partial restoration, and a solved epoch of one pipeline needed no rebalance.

**Fix.** A change keeps whatever it can restore without shedding. `State.needs_rebalance` is true while operators are
shed, for every solver, and that rebalance lets valuable operators displace others.

**Test.** `tests/placer/planning/test_shedding.py`, `test_a_wider_allowed_list_restores_the_operators_that_fit` and
`test_after_a_capacity_increase_a_valuable_operator_displaces_others`.
