# H56: A repair shed everything although one output fitted

**Found by.** An independent model tester of placement, the classifier and monitoring.

**Symptom.** At capacity 110 nothing ran, while at 99 a classifier did.

**Cause.** Shedding by value per demand kept a root of demand 100 and dropped all its inputs.

**Fix.** A repair that sheds also tries leaving out each of the largest operators, if they exceed 5% of their allowed
capacity. On 995 random problems of up to 7 operators, every repair kept at least 99% of the enumerated optimum.

**Test.** `tests/solver/repair/test_failover.py`,
`test_an_output_that_fits_only_without_its_inputs_does_not_displace_another` and the test after it.

**Cost.** Up to max(2, 400 / operators) more attempts in a repair that sheds and has such operators.
