# W80: `allowed:` without a value allowed every cluster

**Found by.** An independent model tester, as a lead from reading the code.

**Symptom.** With every item of an `allowed` list commented out, the operator could run anywhere. `allowed: []` was an error.

**Cause.** YAML reads a key without a value as null, which is also the default.

**Fix.** The decoder reads it as the empty list, which validation refuses. A written `null` still allows every cluster.

**Test.** `tests/model/documents/test_loading.py::test_a_blank_allowed_list_is_refused_instead_of_allowing_every_cluster`.
