# H18: Leader cannot repair

**Found by:** An independent model tester of the control plane.

**Symptom:** A replacement placer that had heard no worker led, and repaired nothing.

**Cause:** Eligibility ignored the start-up guard and the store.

**Fix:** Heartbeats carry `can_repair`. A placer without it is ineligible while an eligible peer has it.

**Tests:**

- `tests/simulation/test_leadership.py::test_a_placer_that_cannot_repair_is_not_elected`
