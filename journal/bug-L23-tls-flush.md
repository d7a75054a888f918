# L23: Tls flush

**Found by:** An independent model tester.

**Symptom:** With TLS, `flush` returned before the window was written.

**Cause:** The TLS transport's buffer size omits the socket transport's.

**Fix:** `flush` waits for acknowledgements, which costs a round trip. A link's queue limit still uses the TLS
transport's size; how far it can be exceeded was not measured.

**Tests:**

- `tests/client/producer/test_api.py::test_an_undelivered_window_raises_once_and_is_then_only_counted`
- `tests/transport/test_queue_limit.py`, an expected failure: with TLS, a write of eight times the limit aborts no link.
