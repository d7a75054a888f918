# W9: mutated input

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** An operator that merged into an input's payload counted readings more than once.

**Cause:** Repeated evaluations of a window shared the payload object.

**Fix:** Each call decodes its own copy of the window, in the operator's process.

**Tests:**

- `tests/operators/test_execution.py::test_a_mutated_input_changes_no_later_evaluation`
