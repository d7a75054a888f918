# L71: the Kafka output drops every result after the first 100,000 of an outage

**Found by:** An acceptance check with 1,001 outputs and an unreachable broker.

**Symptom:** Results were counted as `lost` far below the documented 256 MiB.

**Cause:** The sink passed each result to librdkafka at once, and took a `BufferError` for a refusal. The library's queue holds 100,000 messages by default.

**Fix:** A result that the library has no space for waits in order in the sink's own queue, also during the flush at a stop.
Setting `queue.buffering.max.messages` to 0 would have left the bug for a user who sets that property or `queue.buffering.max.kbytes`.

**Test:** `tests/gateway/connectors/kafka/test_log_faults.py::test_results_beyond_the_producer_s_queue_limit_are_written_in_order_also_at_a_stop`
