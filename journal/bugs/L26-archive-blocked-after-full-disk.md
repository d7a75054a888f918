# L26: archive blocked after full disk

**Found by:** An independent model tester of the gateway.

**Symptom:** After a full disk the archive stayed blocked, and a stop discarded the queue with exit status 0.

**Cause:** One transaction inserted the whole queue before it deleted anything.

**Fix:** Batches are limited to 64 KiB after a failure and double up to 4 MiB. Large deletions commit in parts. A stop
with unwritten results exits 1. Two related losses are fixed too: a commit to a deleted file counted as written, and a
result that was being archived at a stop or an undeploy never reached Kafka.

**Second cause:** The case failed again on 0.2.0, in 2 of 2 runs. A commit made the database larger than its main file, and the
next transaction filled the disk with the write-ahead log. The checkpoint that would free the log then had no space to grow that file.

**Second fix:** Before each commit, the writer allocates that growth in an unnamed file, which it releases before the checkpoint
that follows a failure. The case then passed in 3 of 3 runs. The cost is one `fallocate` per growing commit, and a few MiB of disk.

**Tests:**

- `tests/gateway/sinks/test_small_disk.py`
- `tests/gateway/sinks/test_disk_faults.py::test_a_queue_that_exceeds_the_free_space_is_written_in_parts`
- `tests/gateway/sinks/test_disk_faults.py::test_results_are_not_written_to_a_deleted_file`
- `tests/gateway/test_running_cluster.py::test_a_damaged_archive_stops_no_result_and_its_losses_fail_the_stop`
- `tests/gateway/test_result_stream.py::test_a_result_that_is_archived_after_its_subscription_ended_reaches_the_other_sinks`
