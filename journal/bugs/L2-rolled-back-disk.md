# L2: Rolled back disk

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** One rolled-back disk and one absent placer lost an acknowledged deploy.

**Cause:** A bare majority started after a timeout.

**Fix:** A new generation waits for every disk, or for relays in most clusters. See [store-generations.md](../store-generations.md).

**Cost:** Without that evidence the placers wait for `placers proceed`.

**Tests:**

- `tests/store/test_rollback.py::test_deployment_on_one_absent_disk_of_three_survives_a_rollback`
