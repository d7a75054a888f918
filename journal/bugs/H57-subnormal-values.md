# H57: `plan` crashed on source values of 1e-320

**Found by.** An independent model tester of placement, the classifier and monitoring.

**Symptom.** A `ValueError` traceback.

**Cause.** Dividing by an output's total value overflowed.

**Fix.** A total below 1e-290 is refused as invalid input, like one above 1e290.

**Test.** `tests/solver/repair/test_failover.py`, `test_subnormal_source_values_are_refused`.
