# H25: Disk minimum

**Found by:** An independent model tester of the control plane.

**Symptom:** On 189 MB disks, above the documented 160 MB, the store stopped for good.

**Cause:** 160 MB only starts etcd. It keeps each 64 MB log segment until the next snapshot and purge.

**Fix:** The documented size is 1 GB. In one run of 500 consecutive updates of 40,000 sources, a data directory peaked at 497 MB and ended at 304 MB. The reproduction's disks were raised to 1 GB, as its comment provides.

**Cost:** The code is unchanged, and no test checks the size itself.

**Tests:**

- `tests/store/test_disk_faults.py::test_member_with_a_full_disk_rejoins_when_space_returns`
