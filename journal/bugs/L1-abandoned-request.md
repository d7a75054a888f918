# L1: Abandoned request

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** A paused placer resumed and executed a request that its client had given up, which reverted a later deploy.

**Cause:** The request retried on whatever head it found.

**Fix:** Each object has a version key that the commit compares. A request whose connection closed, or that has no version and waited through a stall, is refused. See [admin-requests.md](../admin-requests.md).

**Tests:**

- `tests/placer/api/test_routes.py::test_a_paused_or_isolated_placer_neither_undoes_nor_hides_a_change`
- `tests/placer/api/test_changes.py::test_a_delayed_swap_does_not_undo_a_later_deployment`
