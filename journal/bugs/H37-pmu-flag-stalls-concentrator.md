# H37: PMU flag stalls concentrator

**Found by:** An independent model tester of the gateway.

**Symptom:** One lossy station's STAT bit 10 stopped every station of its concentrator.

**Cause:** Each filled frame looked like a transition of the bit.

**Fix:** A station without valid data keeps its bit, and one equal configuration releases all held frames.

**Tests:**

- `tests/gateway/test_concentrators.py::test_flagged_stations_that_are_absent_in_turn_cost_no_frame`
