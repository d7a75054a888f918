# H40: full disk prevents start

**Found by:** An independent model tester of the gateway.

**Symptom:** A gateway with a full archive disk exited at every start.

**Cause:** Any failure to open the archive was fatal.

**Fix:** Only a wrong path, permission or format version is. Otherwise results queue, and the archive is opened again
each second.

**Tests:**

- `tests/gateway/sinks/test_disk_faults.py::test_a_damaged_archive_permits_the_start_and_is_left_unchanged_until_it_is_moved`
- `tests/gateway/test_running_cluster.py::test_a_damaged_archive_stops_no_result_and_its_losses_fail_the_stop`
