# W29: Earlier completeness

**Found by:** An independent model tester.

**Symptom:** A new epoch's result applied the previous `min_completeness`.

**Cause:** Rows were judged once, and shared between versions with the same sources.

**Fix:** The schema digest includes the completeness rules, and producers judge retained rows again. Operator state
keeps the narrower digest. Cost: such an update replays the open windows.

**Tests:**

- `tests/client/test_updates.py::test_a_result_applies_the_min_completeness_of_its_own_epoch`
