# W36: Kafka redeploy

**Found by:** An independent model tester of the gateway.

**Symptom:** After an undeploy and a deploy, Kafka windows lacked readings at coverage 1.0.

**Cause:** Message digests were recorded before a submission that failed.

**Fix:** There are no digests. The producer identifies each reading, and a new producer gets a new replay.

**Tests:**

- `tests/gateway/connectors/kafka/test_brokers.py::test_a_redeployed_pipeline_reads_its_open_window_again`
