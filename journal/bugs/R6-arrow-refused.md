# R6: Arrow refused

**Found by:** An independent model tester of the gateway.

**Symptom:** Ordinary Arrow streams were refused, and millisecond timestamps had no hint.

**Cause:** Dictionaries were combined, a shared one was charged for each batch, and decimals and pandas' index were
unknown.

**Fix:** Each distinct dictionary is validated, resolved and charged once. The other forms are accepted, and the report
has a `hint`. The test that expected a shared dictionary's refusal now uses dictionary deltas, which do expand.

**Tests:**

- `tests/gateway/test_decoding.py::test_a_shared_dictionary_is_accepted_and_only_its_used_names_are_unknown`
- `tests/gateway/test_decoding.py::test_arrow_is_read_the_same_in_every_column_encoding`
- `tests/gateway/test_running_cluster.py::test_timestamps_in_milliseconds_get_a_hint`
