# L52: a single placer returns after a restore at another address

**Found by:** A lead of an independent model tester of the operator's tools, reproduced on real processes.

**Symptom:** The old placer's host returned with its own worker. An administrator with the old client file had a deployment
acknowledged there, which the restored placer never had.

**Cause:** On SQLite, an acknowledgement needed no relay.

**Fix:** A restarted single placer refuses changes until the relays of half of the clusters have reported once. The same run
now ends with a refusal.

**Cost:** If it restarts while most clusters are down, changes need `placers proceed`.

**Still open:** An old placer that keeps running through the restore, or that half of the clusters still use, acknowledges
changes. Requiring the relays for every change would also refuse the remedies for a large outage.

**Tests** in `tests/simulation/test_restores.py`:

- `test_a_placer_that_restarts_without_most_clusters_refuses_changes_until_they_return_or_it_is_overridden`
- `test_a_placer_that_keeps_running_without_most_clusters_refuses_changes` (expected to fail)
