# H62: second site replaces first

**Found by:** An independent model tester of the operator's tools.

**Symptom:** The documented lossless upgrade, a second site on other ports, replaced the running site's files, and
neither site produced. An upgrade in place lost 48 s, mostly to compilation.

**Cause:** Paths and unit names have no site name, and `install.sh` did not check whose files it replaced.

**Fix:** Each unit records a site ID, which is a line of the first authority's certificate, so that hosts of 0.1.0 are
recognized by `ca.crt`. `install.sh` refuses another site before it changes anything. The guide now requires other
hosts, or an upgrade in place after `install.sh --compile`. From 2e1f414, with an empty cache, 4 workers, 3 placers and
a gateway on shared cores, that lost 12 windows in one run, in which `compile-kernels` was called directly, without
systemd. The ported script expects the refusal; the first site lost nothing. Cost: there is no rolling upgrade from
0.1.0. A host that missed a whole rotation under 0.1.0 is refused until its files are moved away.

**Tests:**

- `tests/deployment/test_identities.py::test_a_host_refuses_the_files_of_another_site`
- `tests/deployment/test_identities.py::test_a_host_that_missed_a_rotation_accepts_the_files_of_its_site`
- `tests/deployment/test_identities.py::test_compilation_uses_the_user_and_cache_of_each_unit_and_changes_no_service`
