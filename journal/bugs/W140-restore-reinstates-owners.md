# W140: A restore reinstates former owners

**Found by:** Ownership seed 9 of the simulator, once the array data plane had changed its events.

**Symptom:** After the store was rolled back, a covered source had 1 of its 2 acknowledged readings.

**Cause:** The old store lacked the running pipeline's documents, so the placers superseded the workers' epoch and could not adopt it.
The `restore` epoch kept the old store's shards. Their first owner had been replaced since, and came back without a start time.

**Fix:** That epoch takes its gateways and owners from the running one, as a restore from a file already did
(`adopt_running_owners`). A pipeline whose catalog differs gets no owners. They claim again, and its shards start after a lease.

**Test:** `test_restored_placers_answer_no_status_with_the_backups_epoch` in `tests/simulation/test_regressions.py`

**A second cause (simulator seed 90040).** If the backup lacked the pipeline, the restore dropped its owners before the epoch was built. So it was not recorded as undeployed,
and a deployment 0.4 s later covered a window without the readings that had been acknowledged ahead of the clock. Such a pipeline now keeps its owners until that epoch
undeploys it. `tests/placer/gateways/test_restoration.py` has the test.
