# H69: roll out with host down

**Found by:** An independent model tester of the operator's tools.

**Symptom:** On four one-machine clusters with one placer host down, `roll_out` stalled at its first host.

**Cause:** The placer restarted before its host's worker had rejoined, which lost the quorum and a relay at once.

**Fix:** `roll_out` installs such a host with `--no-placer`, waits, and then installs the placer. The script, ported to
that procedure, passes. Cost: one more `wait` for each placer. A saved copy of the former function still stalls.

**Tests:**

- `tests/deployment/test_directory.py::test_the_guides_roll_out_waits_for_a_hosts_worker_before_it_restarts_the_placer`
