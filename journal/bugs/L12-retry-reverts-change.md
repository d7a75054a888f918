# L12: Retry reverts change

**Found by:** An independent model tester of the control plane.

**Symptom:** After a lost reply, the CLI's retry committed again, over another administrator's deploy.

**Cause:** Requests had no identity.

**Fix:** The client sends a request ID and the version that it read. The ID commits with the epoch, and a repeat gets the first report.

**Cost:** One more read for each change.

**Tests:**

- `tests/placer/api/test_changes.py::test_a_repeated_request_commits_once_and_never_over_a_later_change`
