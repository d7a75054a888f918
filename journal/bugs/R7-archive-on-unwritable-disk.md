# R7: archive on unwritable disk

**Found by:** An independent model tester of the gateway.

**Symptom:** `archive` failed on a read-only or full disk.

**Cause:** SQLite's first connection creates the write-ahead log and its index.

**Fix:** After that failure the file is opened with `readonly_shm`, or as `immutable` if it has no log.

**Tests:**

- `tests/gateway/sinks/test_disk_faults.py::test_the_command_reads_an_archive_where_no_file_can_grow`
