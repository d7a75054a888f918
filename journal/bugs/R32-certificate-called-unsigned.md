# R32: Certificate called unsigned

**Found by:** An independent model tester of the clients.

**Symptom:** While workers restarted, a producer with valid credentials logged that its certificate was not signed by a
placer.

**Cause:** A worker without `placer_keys` has no key until a placer answers.

**Fix:** That refusal now says that the worker has no keys yet. The client retries as before.

**Tests:**

- `tests/transport/test_keychain.py::test_a_worker_without_placer_keys_does_not_call_a_certificate_invalid`
