# R48: The pager moves the focus to Previous

**Symptom:** After Next, a second Enter went back.

**Cause:** A button was identified by its target offset, which changes with the page.

**Fix:** The pager's buttons have fixed keys, and stay focusable on the last page.

**Tests:**

- `tests/placer/dashboard/test_browser_values.py::test_values_an_estimate_an_alarm_and_a_past_dip_are_shown`
