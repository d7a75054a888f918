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

**Still open:** If the returning replicas are further behind, as after a rollback, the older entries are missing. A recovered
entry whose moves take over 1 KiB has only their counts. Those exist on no disk that has returned, and carrying the whole history
would send megabytes to every worker.

**Tests** in `tests/placer/api/test_changes.py`:

- `test_the_history_lists_a_recovered_epoch`
- `test_the_history_names_the_requester_of_a_recovered_epoch`
- `test_a_recovery_restores_each_lost_history_entry`, which is expected to fail with 17 lost epochs
