# L26: archive blocked after full disk

**Found by:** An independent model tester of the gateway.

**Symptom:** After a full disk the archive stayed blocked, and a stop discarded the queue with exit status 0.

**Cause:** One transaction inserted the whole queue before it deleted anything.

**Fix:** Batches are limited to 64 KiB after a failure and double up to 4 MiB. Large deletions commit in parts. A stop
with unwritten results exits 1. Two related losses are fixed too: a commit to a deleted file counted as written, and a
result that was being archived at a stop or an undeploy never reached Kafka.

**Tests:**

- `tests/gateway/sinks/test_disk_faults.py::test_a_queue_that_exceeds_the_free_space_is_written_in_parts`
- `tests/gateway/sinks/test_disk_faults.py::test_results_are_not_written_to_a_deleted_file`
- `tests/gateway/test_running_cluster.py::test_a_damaged_archive_stops_no_result_and_its_losses_fail_the_stop`
- `tests/gateway/test_result_stream.py::test_a_result_that_is_archived_after_its_subscription_ended_reaches_the_other_sinks`
