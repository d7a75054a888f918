# L9: Founder never joined

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** A bootstrapped placer that never joined, plus a lost disk, left a store that did not start or was founded empty.

**Cause:** Only members with an etcd log counted, and a bootstrapped majority overrode them.

**Fix:** Any majority founds a generation, which is filled from the latest replica. No first epoch is written while a heard placer has saved one.

**Tests:**

- `tests/placer/epochs/test_empty_store.py::test_only_a_placer_that_was_told_to_founds_or_restores_a_store`
