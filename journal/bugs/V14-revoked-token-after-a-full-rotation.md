# V14: a gateway that missed a rotation of every credential serves a revoked token

**Found by:** An independent model tester of V12's fix.

**Symptom:** Its host was down during the default rotation. After it booted, `/results` answered the revoked reader token.

**Cause:** That rotation replaces `cluster-ca`, so the handshake failed before a placer could refuse the gateway's token.

**Fix:** A placer's certificate from an unknown authority counts as its refusal. An expired one, or one for another name, does not.

**Cost:** Whoever can answer at most placers' addresses can make a generated gateway answer 503 until it reaches them again.

**Test:** `tests/transport/test_keychain.py::test_http_is_unavailable_if_the_placers_certificates_have_an_unknown_authority`
