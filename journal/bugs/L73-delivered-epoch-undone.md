# L73: A delivered epoch is undone

**Symptom:** A client received a deploy's epoch. Two etcd members then paused and the third placer restarted. The next epoch
descended from the previous one, and lacked the running pipeline.

**Cause:** The epoch was distributed at its commit, and the replicas copied its documents afterwards. When the generation ended
first, the workers' epoch named blobs that no disk had, so it was superseded.

**Fix:** A placer adopts a head that names new documents only once a majority of the replicas have saved it. It requests the
copies through `StoreReport.withheld_epoch`. Loading an epoch also restarts the timeout for adopting a later one, which may need
the same documents. A repair that arises during the wait is delayed until its end; no other repair waits.

The alternative was to save the blobs before the swap. It needs blobs that no head names to survive in the replicas, a way to
move them into a new generation, and a new rule for supersession. `saved_epoch` already provides all three for a saved head.

**Remaining:** A restarted placer publishes its replica's epoch at once, even if no other disk has it. Publishing the predecessor
instead would hide acknowledged deploys from new clients whenever a placer restarts without a quorum.

**Test:** `tests/placer/epochs/test_withheld_epochs.py`
