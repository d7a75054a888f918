# H58: reverted placer edit

**Found by:** An independent model tester of the operator's tools.

**Symptom:** After a mistyped placer host was corrected, the next roll-out left a single-placer site without a placer.

**Cause:** `configure` took indices only from its previous run, although that run was never applied.

**Fix:** A host keeps its index until `placers apply` or a restore records its removal. `install.sh` refuses to give a
placer with a store the index of another host name. Cost: a host that was removed by a roll-out alone, and is added
again, first gets its old index; `placers apply` then asks for another `configure`.

**Tests:**

- `tests/deployment/test_identities.py::test_a_placer_keeps_its_index_until_the_cluster_has_removed_it`
- `tests/deployment/test_identities.py::test_a_placer_with_a_store_refuses_the_index_of_another_host_name`
- `tests/deployment/test_placer_changes.py::test_host_whose_removal_was_not_recorded_gets_a_new_index`
