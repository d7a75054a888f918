# R13: an interrupted `configure` hid changed hosts

**Found.** An independent model tester of the operator's tools found it at 2e1f414. Hosts that the killed run had written were named by neither run.

**Cause.** A run reported only the files that it changed itself.

**Fix.** `secrets.json` lists the files that will change before the first is written, and drops the list after the last. The next run reports a list that it finds. A kill between that last write and the printing of the report still loses the report; `roll_out` visits every host and does not depend on it.

**Test.** `test_the_run_after_an_interrupted_one_reports_its_hosts` in `tests/deployment/test_directory.py`. `interrupted_configure_omits_hosts` passes. The same file tests a related lead: `install.sh` took a leftover `worker-1.new` for a service.
