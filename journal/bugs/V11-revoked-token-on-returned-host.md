# V11: a host that missed a revocation accepts the revoked tokens

**Found by:** An independent model tester of the operator's tools.

**Symptom:** A placer that had been down committed `undeploy` for a revoked admin token, and refused the current one.

**Cause:** Only a worker's data port followed the placers' tokens (H50). Placers and all HTTP ports used their own files.

**Fix:** Placers and generated gateways follow the same majority, and every HTTP port asks the keychain. A hand-written
gateway file may hold tokens that no placer knows, so it needs `follows_placer_tokens`. The tester's script passes.

**Test:** `tests/transport/test_keychain.py::test_http_follows_the_tokens_of_a_majority_of_the_placers`

**Limit:** The file applies until a majority of the placers contradict it: just after the start, and while only one of
three has current files and is up. A file of an earlier release lacks the gateway's key.
