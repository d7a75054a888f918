# W2: Regrouped retry

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** A reading that was retried in another batch counted twice.

**Cause:** Readings had no identity.

**Fix:** Fixed in 641c20b: the identity is source, metric and timestamp.

**Tests:**

- `tests/client/producer/test_sealing.py::test_a_repeated_identity_is_refused_in_any_call_and_order`
