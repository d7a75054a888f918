# L25: Added source drops others

**Found by:** An independent model tester.

**Symptom:** Adding a source dropped another's sealed window.

**Cause:** Candidates were ranked by shares of different totals.

**Fix:** They are ranked by the newest candidate's sources and values.

**Tests:**

- `tests/client/test_updates.py::test_an_added_source_drops_no_other_sources_readings`
