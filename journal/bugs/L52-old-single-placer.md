# L52: a single placer acknowledges changes after a restore at another address

**Found by:** A lead of an independent model tester of the operator's tools, reproduced on real processes.

**Symptom:** The old placer returned or kept running, with one of three workers. An administrator with the old client file had
a deployment acknowledged there, which the restored placer never had.

**Cause:** On SQLite and external etcd, an acknowledgement needed no relay.

**Fix:** As with supervised etcd, the relays of half of the clusters must report before a change, and hold it before it is
acknowledged. Failing that, it suffices that every remaining relay holds it and every worker that is down refuses a
connection: a stopped worker uses no other store. On real processes, the deployment is now refused, and it succeeds if the two
workers are killed instead.

**Rejected:** Requiring the relays alone would refuse every remedy after most workers have crashed. Letting the restored placer
depose the one that its backup names would make a trial restore depose the production placer.

**Cost:** An acknowledgement waits for a relay report, which takes 50 to 200 ms. While most clusters are unreachable or
paused, changes need `placers proceed`. The placer cannot tell that from a partition behind which it was replaced.

**Limits:** If half of the clusters still use the old placer, there are two working fleets, and each acknowledges its own
changes. A firewall that rejects connections, or a worker that has changed its address, looks like a stopped worker.

**Tests:**

- `tests/placer/epochs/test_replaced_placer.py`
- `tests/simulation/test_restores.py::test_a_placer_without_most_clusters_refuses_changes_until_they_return_or_it_is_overridden`
- `tests/simulation/test_restores.py::test_a_placer_acknowledges_changes_while_the_workers_of_most_clusters_are_stopped`
