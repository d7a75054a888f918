# L65: a restore restarts the workers on the placers' hosts

**Found by:** An independent model tester of the operator's tools.

**Symptom:** With a `site/` that was rebuilt from `secrets.json`, a restore lost 7 to 8 windows and a classifier's state.

**Cause:** The certificates differed, so `install_host` restarted those workers while no placer ran.

**Fix:** As for [H87](H87-placer-change-restarts-services.md), the procedure uses `--only-placer`.

**Test:** `tests/deployment/test_guide.py::test_a_placers_installation_restarts_no_other_service`

**Limit:** A restore at new addresses must restart every worker. The guide says so.
