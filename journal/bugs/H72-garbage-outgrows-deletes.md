# H72: Garbage outgrows deletes

**Found by:** A model tester's reading of the code.

**Symptom:** Under batches of updates, the store's keys kept growing.

**Cause:** A batch of 50 replaced 150 blobs, and a commit deleted 75.

**Fix:** A batch has at most 25 requests, and a commit deletes 98 keys.

**Cost:** Many concurrent deployments need up to twice as many epochs.

**Tests:**

- `tests/placer/api/test_changes.py::test_full_batches_of_updates_delete_their_garbage_and_no_other_applications_key`
