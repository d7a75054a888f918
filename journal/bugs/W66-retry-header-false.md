# W66: Retry header false

**Found by:** A model tester's reading of the code.

**Symptom:** With `Ridethrough-Retry: false`, removing an absent pipeline succeeded.

**Cause:** Only the header's presence was checked.

**Fix:** Its value must be `true` or `false`.

**Tests:**

- `tests/placer/api/test_routes.py::test_a_paused_or_isolated_placer_neither_undoes_nor_hides_a_change`
