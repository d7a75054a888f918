# L67: a restarted gateway omits its queued Kafka results without a recent message or a new result

**Found by:** A lead from reading the code, reproduced on real processes by the gateway's developer.

**Symptom:** A gateway was killed while it could not reach its broker. In single runs:

| Case | Archived results that never reached the topic | After the fix |
|---|---|---|
| The topic was still empty | 19 of 43 | 0 |
| The sender had stopped | 7 of 20 | 0 |

**Cause:** Only a message of the last hour told the recovery where to begin, and only a new result started it.

**Fix:** The sink compares its archive with the topic at its start. While results are queued for a new or stalled producer, or
long after the last acknowledged one, a small file beside the archive has each output's first window. An output without a message is
recovered from there, so a newly configured output still gets no history. A result that is older than the part of the topic
that was read makes the sink read again.

**Cost:** A gateway with archived results connects to Kafka before it has a new one.

**Tests:**

- `tests/gateway/connectors/kafka/test_log_faults.py::test_a_new_sink_writes_an_old_backlog_without_a_recent_message_or_a_new_result`
- `tests/gateway/connectors/kafka/test_log_faults.py::test_a_sink_that_read_its_topic_without_a_result_repeats_no_older_window`
