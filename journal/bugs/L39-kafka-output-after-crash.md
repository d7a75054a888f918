# L39: Kafka output after crash

**Found by:** An independent model tester of the gateway.

**Symptom:** Archived results never reached Kafka if the output process crashed during a broker outage.

**Cause:** The sink's queue is in memory.

**Fix:** A new sink queues the archived results after each output's last one in the topic. It fills nothing in if the
topic has no result of the last hour, or cannot be read.

**Tests:**

- `tests/gateway/connectors/kafka/test_log_faults.py::test_a_new_sink_writes_the_archived_results_that_its_predecessor_had_queued`
