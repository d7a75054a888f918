# H69: Roll out with host down

**Found by:** An independent model tester of the operator's tools.

**Symptom:** On four one-machine clusters with a placer's host down, `roll_out` stalled at its first host.

**Cause:** The placer restarted before its host's worker had rejoined, so the next generation lacked one relay for its evidence.

**Fix:** In that state, a placer delays its shutdown until the relay is back.

**Cost:** Such a shutdown takes up to 10 s.

**Tests:**

- `tests/simulation/test_lost_disks.py::test_a_placer_that_restarts_with_its_hosts_worker_leaves_enough_relays`
