# W44: Arrow unknown names

**Found by:** An independent model tester of the gateway.

**Symptom:** `unknown_names` listed unused Arrow categories.

**Cause:** It was taken from the dictionary.

**Fix:** It is taken from the rows.

**Tests:**

- `tests/gateway/test_decoding.py::test_a_shared_dictionary_is_accepted_and_only_its_used_names_are_unknown`
