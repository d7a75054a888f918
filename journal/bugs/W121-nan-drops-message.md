# W121: one NaN drops its whole message, and the other sources stay covered

**Found by:** An acceptance check whose sender used Python's `json.dumps`.

**Symptom:** A peak of 900 was reported as 1, at coverage 1.0.

**Causes:** A bare `NaN` is not JSON, so the decoder refused the message. And a dropped message was only counted.

**Fix:** `NaN` and `Infinity`, bare or quoted, and a number that overflows a float, refuse only their reading, over HTTP too.

Any dropped message is a gap for the sources of its partition's group. Its timestamps are unknown, and may be ahead of the clock. So the gap
lasts until the present, until the newest reading that was polled with it, and until each source's next reading.

**Cost:** A topic with an invalid message in every window now has no coverage. The alert `MessagesDropped` names that cause.

**Tests:**

- `tests/gateway/test_decoding.py::test_a_non_finite_number_marks_only_its_reading`
- `tests/gateway/connectors/kafka/test_brokers.py::test_a_dropped_message_is_a_gap_in_its_partition_s_group`
