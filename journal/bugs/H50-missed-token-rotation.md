# H50: missed token rotation

**Found by:** An independent model tester.

**Symptom:** A host that missed a rotation joined, got the root and refused subscribers.

**Cause:** A worker judged clients' tokens by its own file.

**Fix:** Placers send workers their digests, and a majority overrules the file. The worker logs that, and closes links whose token
is retired. Refusing its admission was rejected: a file that has missed `add` and `switch` looks like one that is waiting for
`add`.

**Tests:**

- `tests/transport/test_keychain.py::test_a_worker_that_missed_a_rotation_follows_a_majority_of_the_placers`
- `tests/transport/test_keychain.py::test_a_link_closes_once_the_placers_have_retired_its_token`
