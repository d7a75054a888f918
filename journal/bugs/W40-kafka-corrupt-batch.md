# W40: Kafka corrupt batch

**Found by:** An independent model tester of the gateway.

**Symptom:** A flipped bit in the broker's log turned 1 into 9.

**Cause:** `check.crcs` was off.

**Fix:** It is always on, and such a batch is a gap and is skipped. The checksum's CPU cost was not measured.

**Tests:**

- `tests/gateway/connectors/kafka/test_log_faults.py::test_a_batch_with_a_wrong_checksum_is_a_gap_and_blocks_no_later_message`
