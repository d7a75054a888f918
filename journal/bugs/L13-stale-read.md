# L13: Stale read

**Found by:** An independent model tester of the control plane.

**Symptom:** A sequential read-modify-write client lost 39 of 400 changes.

**Cause:** Queries answered from the placer's memory.

**Fix:** Every read first reads the store's head, or is refused. `status` may answer as stale.

**Cost:** Reads need a quorum.

**Tests:**

- `tests/placer/api/test_routes.py::test_a_paused_or_isolated_placer_neither_undoes_nor_hides_a_change`
