# H16: Quorum lost with learner

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** Losing the quorum while a member was a learner blocked commits. A slow etcd leader was suspected of slowing every commit.

**Cause:** A learner has no vote, and cannot be promoted without a quorum. A slow member raised only its own election timeout.

**Fix:** A majority without a quorum founds a new generation, whose members share one election timeout. The slow leader was not reproduced separately.

**Tests:**

- `tests/store/test_rejoin.py::test_majority_commits_if_the_quorum_is_lost_during_a_restart`
- `tests/store/test_disk_faults.py::test_slow_member_that_requests_leadership_does_not_block_commits`
