# V4: token in log

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** A token with a trailing CR was logged, and an empty token could authenticate.

**Cause:** The HTTP parser's error quoted the header, and the digest of an empty token was compared like any other.

**Fix:** The server filters its log, and an empty token is refused in a request and in a file.

**Tests:**

- `tests/transport/test_http.py::test_a_malformed_header_is_logged_without_its_token`
- `tests/transport/test_http.py::test_an_empty_token_is_refused_in_a_request_and_in_a_file`
