# H33: Kafka undecodable batch

**Found by:** An independent model tester of the gateway.

**Symptom:** An undecodable batch blocked its partition.

**Cause:** librdkafka fetches it again, as does a replay.

**Fix:** The batch is a gap. The reader skips 1, 2, 4 and more messages until one is readable. The test uses a wrong
checksum, which takes the same path as a decompression error.

**Tests:**

- `tests/gateway/connectors/kafka/test_log_faults.py::test_a_batch_with_a_wrong_checksum_is_a_gap_and_blocks_no_later_message`
