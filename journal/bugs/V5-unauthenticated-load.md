# V5: unauthenticated load

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** Without a token, a gzip body cost seconds of CPU time, and idle connections used up the descriptors.

**Cause:** aiohttp decompressed even refused requests, and connections had no limit.

**Fix:** The server does not decompress bodies, and unauthenticated connections have a timeout and a limit.

**Tests:**

- `tests/transport/test_http.py::test_the_server_never_decompresses_a_body`
- `tests/transport/test_http.py::test_only_connections_without_a_valid_token_time_out`
