# H26: Proxy variable

**Found by:** An independent model tester of the control plane.

**Symptom:** `https_proxy` kept etcd from forming a quorum.

**Cause:** etcd inherited it, and used it for its peers.

**Fix:** Proxy variables are removed from its environment.

**Tests:**

- `tests/store/test_supervisor.py::test_members_ignore_proxy_variables`
