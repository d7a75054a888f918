# H63: Placer missed upgrade

**Found by:** An independent model tester of the operator's tools.

**Symptom:** A placer that had missed the upgrade restarted its 0.1 data forever, so two placers of three formed no store.

**Cause:** It gave that data up only for a peer with a quorum.

**Fix:** Any heard peer with a replica suffices.

**Tests:**

- `tests/store/test_supervisor.py::test_placer_that_missed_the_upgrade_founds_a_generation_with_a_peer_that_has_a_replica`
