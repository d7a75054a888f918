# V12: a gateway whose own token is retired keeps its file's tokens

**Found by:** An independent model tester of the fix for V11.

**Symptom:** After its host returned, it served its archive to a revoked reader token, and refused a current one. A placer
with a retired token also authenticated the revoked one, but had no data to serve.

**Cause:** The placers refuse the gateway, so it never receives their tokens. Each new connection also began with the file's tokens.

**Fix:** The keychain counts the placers whose last answer refused its token. With a majority, a server's HTTP port answers 503,
until those placers accept it again. An unreachable placer or another protocol version is no refusal.
The votes outlive a reconnection. A gateway opens its port once a majority has given one answer, and ends an open response whose
token it no longer accepts. The tester's script passes.

**Cost:** While no majority answers, a generated gateway's port opens 2 s later.

**Limit:** The file applies until a majority of the placers has answered, because the archive must stay readable without them.

**Tests:**

- `tests/transport/test_keychain.py::test_a_gateway_whose_token_is_retired_refuses_revoked_tokens`
- `tests/transport/test_keychain.py::test_http_accepts_no_token_while_a_majority_of_the_placers_refuse_the_server_s_own`
- `tests/gateway/test_revocation.py`
