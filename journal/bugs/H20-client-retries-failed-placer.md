# H20: Client retries failed placer

**Found by:** An independent model tester of the control plane.

**Symptom:** The admin client kept retrying on a follower that was cut off from etcd.

**Cause:** That placer was ready, and the client ranked placers without their failures.

**Fix:** Readiness needs the store. The client prefers placers that have not failed the request, and then ready ones.

**Tests:**

- `tests/client/test_placer_selection.py::test_the_nearest_follower_is_avoided_if_it_is_not_ready_or_has_failed`
