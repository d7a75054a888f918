# H21: Quota deadlock

**Found by:** An independent model tester of the control plane.

**Symptom:** Failed deploys that reached `quota_bytes` blocked every later commit.

**Cause:** Garbage was deleted only within a commit, which the alarm refused.

**Fix:** A generation that exceeds its quota is replaced. Replicas save no chunk until a commit follows it, so the next one starts without them.

**Tests:**

- `tests/store/test_supervisor.py::test_writes_resume_after_the_quota_alarm`
- `tests/store/test_replica.py::test_chunks_of_a_failed_commit_are_not_saved_and_cannot_fill_the_next_generation`
