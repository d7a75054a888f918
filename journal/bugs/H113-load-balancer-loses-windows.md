# H113: behind a load balancer, stopping one of two gateways lost ten windows

**Found by:** The case `load_balancer_loses_ten_windows`.

**Symptom:** Ten windows were not covered, although the other gateway got every later reading.

**Cause:** Each gateway had a part of every source, and a leaf remembered a source's producers for 10 s.

**Fix:** Gateways forward readings to the owners of their shards; see [http-forwarding.md](../http-forwarding.md). The case now loses no coverage.

**Test:** `tests/gateway/test_ownership.py::test_no_window_is_lost_when_an_owner_behind_a_load_balancer_fails_and_returns`
