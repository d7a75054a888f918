# L15: Recovered epoch not stored

**Found by:** An independent model tester of the control plane.

**Symptom:** A repeated drain was acknowledged from memory. It was in no backup, and a power loss dropped it.

**Cause:** An epoch that was adopted from the workers was written only with the next commit. A first fix covered supervised etcd alone.

**Fix:** On every back end, a placer that finds the head behind its epoch is not ready, and commits a successor before it answers. The leader does so unasked after 3 s.

**Tests:**

- `tests/placer/api/test_changes.py::test_an_epoch_that_the_store_lacks_is_stored_before_it_is_acknowledged`
- `tests/simulation/test_restores.py::test_an_epoch_that_is_recovered_from_the_workers_is_stored_without_a_further_change`
