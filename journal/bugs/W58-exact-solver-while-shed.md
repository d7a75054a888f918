# W58: The exact solver refused feasible changes

**Found by.** An independent model tester of placement, the classifier and monitoring.

**Symptom.** With a shed operator, a higher capacity got "no valid placement exists".

**Cause.** Its program places every operator, also those that may stay shed.

**Fix.** `auto` places a change that leaves operators shed.

**Test.** `tests/placer/planning/test_shedding.py`, the `exact` cases.
