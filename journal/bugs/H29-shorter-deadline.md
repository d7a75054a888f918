# H29: Shorter deadline

**Found by:** An independent model tester.

**Symptom:** Lowering `deadline_ms` while a source was silent made results late.

**Cause:** Later windows queued behind one with the old deadline.

**Fix:** A window is released no later than any following one.

**Tests:**

- `tests/client/test_updates.py::test_a_shorter_deadline_makes_no_later_result_late_while_a_source_is_silent`
