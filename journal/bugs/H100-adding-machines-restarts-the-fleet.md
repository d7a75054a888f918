# H100: Adding a machine restarted every gateway and placer without waiting

**Found by:** An independent model tester of the operator's tools.

**Symptom:** On a site that was 650 days old, the procedure lost 15 and 9 windows in two runs.

**Cause:** It said to install each changed host. `configure` renews certificates that expire within 180 days, so every host had changed.

**Fix:** The procedure installs only the new hosts directly, and any others through `roll_out`. The tester's script followed the
previous procedure, so a copy was ported.

**Test:** `tests/deployment/test_guide.py::test_adding_machines_restarts_other_hosts_only_through_a_roll_out` checks the guide's text only.
