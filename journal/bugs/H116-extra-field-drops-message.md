# H116: one extra field drops every message

**Found by:** An acceptance check with a forwarder that adds `@timestamp`.

**Symptom:** No result appeared, and `/healthz` answered 200.

**Cause:** Both JSON decoders refused an unknown field, and the Arrow decoder an unknown column.

**Fix:** All three ignore them, nested ones too. Two shortcuts had relied on the closed set of fields:

- The filter for expired lines compared only a key's first eight bytes and its length, so it would have taken `timestamp_rx` for the timestamp.
- Small Kafka messages are decoded together if each ends with a brace. With nested objects, two invalid ones could have formed a valid one, so each must also start with a brace.

**Cost:** A misspelled `metric` key now selects the default metric. The filter skips no line of a chunk that has a nested object.

**Tests:** in `tests/gateway/test_decoding.py`:

- `test_other_fields_are_ignored_by_the_record_decoder_the_filter_and_the_column_parser`
- `test_arrow_is_read_the_same_in_every_column_encoding`
