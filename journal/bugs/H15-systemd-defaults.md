# H15: systemd defaults

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** A sidecar that was killed for memory stopped its placer, and services could start before the clock was set.

**Cause:** systemd defaults to `OOMPolicy=stop`, and `time-sync.target` waits only if a wait service is enabled.

**Fix:** The units set `OOMPolicy=continue`, and poll `timedatectl` until 120 s after the boot. The test runs that
command with stubs, not under systemd.

**Tests:**

- `tests/deployment/test_directory.py::test_a_unit_survives_a_killed_child_and_waits_for_the_clock_after_a_boot`
