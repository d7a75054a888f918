# L37: History lacks recovered epoch

**Found by:** An independent model tester of the control plane.

**Symptom:** After every placer crashed during a drain, the drain stayed in effect, but `history` lacked its epoch.

**Cause:** The workers received the epoch before any replica had saved it, and nothing rebuilt its entry.

**Fix:** An epoch carries its own history entry and those of its 15 predecessors, and the commit that stores a recovered epoch
writes those that the store lacks. Release 0.2.1 ignores the field. An earlier fix rebuilt the last entry from the epoch alone,
without its requester and moves. Saving before distributing would delay every repair by a sync.

On real processes, with all three replicas rolled back by three changes, the history is now whole. Release 0.2.1 fails that run.

**Cost:** A whole epoch grows by up to 8 KiB, and a delta by one entry. Workers and clients receive the requesters' token names
and addresses.

**Entries that an epoch does not carry:** The returning replicas may be over 16 epochs behind, and an entry whose moves take over
1 KiB travels with only their counts.

- If only that epoch was lost, as when the placers crash just after a large repair, its moves are rebuilt from the stored predecessor.
- Otherwise the recovery records the range in `versions/history-gaps`, and every placer merges that range of its replica with the
  store's. So an absent disk that returns completes the history. Digests exclude the entries of superseded or undone epochs. This costs
  each placer one read every 2 s.

**Still open:** Entries that no disk has, because every disk that saved them was lost or rolled back, or because a crash preceded
the saving of several epochs. No process holds them either. Carrying the whole history would send megabytes to every worker.

**Tests** in `tests/placer/api/test_changes.py`:

- `test_the_history_lists_a_recovered_epoch`
- `test_the_history_names_the_requester_of_a_recovered_epoch`
- `test_a_recovery_restores_each_lost_history_entry`, which is expected to fail with 17 lost epochs

The rebuilding and the merge are tested in `tests/placer/epochs/test_history_gaps.py`, and on real processes by
`tests/store/test_rollback.py::test_a_returning_replica_completes_the_history_after_a_rollback`.
