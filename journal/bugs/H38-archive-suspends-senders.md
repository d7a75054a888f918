# H38: archive suspends senders

**Found by:** An independent model tester of the gateway.

**Symptom:** An archive download or a full disk got small senders suspended.

**Cause:** All of the process's CPU time was charged to senders, and each result retried the whole queue.

**Fix:** Outputs run in their own process, only the ingesting thread's time counts, and a failed write waits 1 s. That
thread still forwards a download's bytes.

**Tests:**

- `tests/gateway/sinks/test_disk_faults.py::test_new_results_cause_no_attempt_before_the_retry_delay`
- `tests/gateway/test_running_cluster.py::test_a_stopped_or_killed_output_process_affects_no_input_and_none_outlives_the_gateway`
