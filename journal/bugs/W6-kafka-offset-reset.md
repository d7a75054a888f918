# W6: Kafka offset reset

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** An out-of-range offset gave 3 of 10 readings at coverage 1.0.

**Cause:** librdkafka silently moved to the partition's end.

**Fix:** `auto.offset.reset` is `error`, and a consumer error declares a gap.

**Check:** The original script recreates the topic, which the gateway now detects before any offset is out of range, so it no longer
reaches this cause. A port pauses the gateway while the broker deletes records, and requires the offset error in the log. 0.1.0
covered a window with 4 of 10 readings; now two windows are uncovered and the others whole.

**Tests:**

- `tests/gateway/connectors/kafka/test_brokers.py::test_a_window_with_deleted_messages_is_not_covered`
