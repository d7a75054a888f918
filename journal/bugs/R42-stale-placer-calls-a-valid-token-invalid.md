# R42: a placer with a retired token calls a valid admin token invalid

**Found by:** An independent model tester of V12's fix, which caused it.

**Symptom:** While another placer was down, admin commands failed at once with "the bearer token is missing or not valid".

**Cause:** That placer accepted no token and answered 401, which a client does not retry.

**Fix:** Every server in that state answers 503, as a gateway did.

**Test:** `tests/transport/test_keychain.py::test_http_is_unavailable_if_the_placers_certificates_have_an_unknown_authority`
