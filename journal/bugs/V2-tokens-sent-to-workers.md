# V2: tokens sent to workers

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** Workers, which run users' code, received the admin and placer tokens.

**Cause:** Every link authenticated with the bearer token itself.

**Fix:** Only placers receive tokens. They certify a client's key, with which it signs each worker's address. Cost:
protocol version 2, and a rotation after the upgrade.

**Tests:**

- `tests/transport/test_keychain.py::test_a_worker_authenticates_a_client_and_receives_nothing_that_works_elsewhere`
