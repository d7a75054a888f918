# R41: A dry run passed although its change was refused

**Found by:** An independent model tester of the operator's tools.

**Symptom:** With three of five clusters down, the runbook's remedies for shed operators passed their dry runs. Without `--dry-run`
they failed, because too few relays could confirm them.

**Cause:** Only a commit checked for the replicas and relays that an admin change needs.

**Fix:** A dry run that would change something makes the same check. The runbook names `placers proceed` there. The tester's
script required the dry run to succeed, so its port requires both commands to have the same outcome, before and after the override.

**Test:** `tests/store/test_rollback.py::test_change_that_too_few_relays_could_hold_is_refused_until_the_override`
