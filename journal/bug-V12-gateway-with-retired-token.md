# V12: a gateway whose own token is retired keeps its file's tokens

**Found by:** An independent model tester of the fix for V11.

**Symptom:** After its host returned, it served its archive to a revoked reader token, and refused a current one.

**Cause:** The placers refuse the gateway, so it never receives their tokens.

**Open.** No fix was tried. Its HTTP port could refuse every request once most placers have refused its token.

**Test:** `tests/transport/test_keychain.py::test_a_gateway_whose_token_is_retired_refuses_revoked_tokens`, an expected failure
