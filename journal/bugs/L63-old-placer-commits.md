# L63: a placer of 0.1.0 commits changes after the upgrade

**Found by:** An independent model tester of the operator's tools.

**Symptom:** A host that was down during the upgrade booted with 0.1.0. Its placer acknowledged a deployment over HTTP, which
reset another pipeline's classifier, and which was lost when the other placers were killed.

**Cause:** The releases refused each other only on the frame protocol. The old placer still had etcd's credentials, loaded the
latest epoch without the fields that it did not know, and committed a successor without waiting for replicas or relays.

**Fix:** Each epoch has a null `checkpoint_slots`, where 0.1.0 requires a map, so that release can load none. Releases 0.2.0 and
0.2.1 ignore the field, whereas they would refuse a new format version. On real processes, the old placer now answers 500
instead of 200, and the others keep committing.

**Limits:** It can still join etcd, until the upgrade's rotation of the credentials. The protection starts with the first epoch
that an upgraded placer commits.

**Test:** `tests/compatibility/test_old_placer.py`
