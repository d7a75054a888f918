# L62: Kafka watermark with expired rows

**Found by:** An independent model tester of the clients.

**Symptom:** After a gateway had read 2 million readings, the header `watermark_ns` did not seal a source whose only rows in a large
message had expired. 0 of 8 windows had a result.

**Cause:** L54's fix was applied only to HTTP.

**Fix:** The Kafka reader decodes with the same schema as an HTTP request.

**Tests:**

- `tests/gateway/test_ingest.py::test_a_kafka_watermark_applies_to_a_source_whose_rows_have_expired`
