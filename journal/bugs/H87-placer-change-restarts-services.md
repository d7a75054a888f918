# H87: changing the placers restarts other services

**Found by:** An independent model tester of the operator's tools.

**Symptom:** An operator was shed for 11 to 12 s, or 3 to 5 windows were lost, if the new placers' hosts ran workers or gateways.

**Cause:** Every file names the placers, so `install_host` restarted all of a host's services, without the guards of `roll_out`.

**Fix:** The procedure uses `install.sh --only-placer`. The other services get their files in the final `roll_out`.

**Test:** `tests/deployment/test_guide.py::test_a_placers_installation_restarts_no_other_service`
