# W72: Unchecked gap time

**Found by:** An independent model tester, from the code.

**Symptom:** `declare_gap` with seconds or milliseconds declared no gap, and a time far ahead uncovered every window
until then.

**Cause:** `until_ns` was not validated.

**Fix:** It refuses another type, unit or length, and a lead above 120 s and one window.

**Tests:**

- `tests/client/producer/test_api.py::test_declare_gap_refuses_a_time_in_another_unit_or_far_ahead`
