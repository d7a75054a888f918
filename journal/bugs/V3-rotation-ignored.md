# V3: rotation ignored

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** With another rotation pending, the three steps exited 0 and left most credentials unchanged.

**Cause:** A second `add` counted as a repeat of the pending one, whichever credentials it named.

**Fix:** A step for other credentials than the pending ones is refused, and `configure` lists those that it rotates.

**Tests:**

- `tests/deployment/test_directory.py::test_rotation_steps_cannot_be_skipped_or_mixed`
