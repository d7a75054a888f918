# L68: a restarted gateway writes no archived result to Kafka without a new one

**Found by:** An independent model tester of the clients.

**Symptom:** 9 of 15 archived results never reached the topic without a new result, and 7 of 31 if the topic was empty.

**Cause and fix:** Those of [L67](L67-kafka-backlog-without-a-recent-message.md). The tester's script passes in both forms.

**Test:** `tests/gateway/connectors/kafka/test_log_faults.py::test_a_new_sink_writes_an_old_backlog_without_a_recent_message_or_a_new_result`
