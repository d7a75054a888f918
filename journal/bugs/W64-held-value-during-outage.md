# W64: held value during an outage

**Found by:** An independent model tester of the gateway.

**Symptom:** A source with `hold_ms` stayed covered, with a superseded value, while its PMU or Kafka partition was down.

**Cause:** The clock sealed such a source regardless of how far its input had been read.

**Fix:** The unreleased `hold_ms` key was removed. It [returned](../held-values.md) with a clock that seals a Kafka source only as far as
its topic has been read, and never a PMU's.

**Test:** `tests/gateway/connectors/kafka/test_brokers.py::test_a_value_is_held_only_while_every_partition_is_read`, and
`tests/client/producer/test_held_values.py::test_the_clock_seals_only_an_input_whose_silence_is_no_outage`.
