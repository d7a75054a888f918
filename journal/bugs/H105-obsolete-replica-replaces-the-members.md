# H105: a replica of a removed placer replaces the members

**Found by:** An independent model tester of the operator's tools.

**Symptom:** A host was down while its placer was removed, and later got a new placer beside a single one. Every placer then
adopted the obsolete members and stopped its etcd, so a worker's crash was never repaired.

**Cause:** The new placer published the epoch of the replica that it found. Its peers had none: a single placer that gets peers
withholds its own until they have shown that its disk was not rolled back.

**Fix:** A placer with peers starts as with an empty disk if the replica's epoch names it neither as a member nor as removed. The
file is renamed only once the store has an epoch, so a mistaken `index` can still be undone.

**Tests:**

- `tests/placer/test_storage.py::test_a_replica_that_predates_its_placer_supplies_no_epoch_and_no_members`
- `tests/store/test_supervisor.py::test_an_obsolete_replica_fills_no_store_and_is_kept_until_the_store_has_an_epoch`
