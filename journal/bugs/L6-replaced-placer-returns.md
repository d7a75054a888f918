# L6: Replaced placer returns

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** A replaced placer's host returned and removed its replacement from etcd.

**Cause:** Both had the same identity.

**Fix:** An index is permanent, each epoch names the members, and a removed index is refused. See [placer-membership.md](../placer-membership.md).

**Tests:**

- `tests/deployment/test_placer_changes.py::test_replaced_placer_that_returns_is_refused_and_disturbs_no_quorum`
