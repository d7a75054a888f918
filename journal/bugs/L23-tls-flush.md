# L23: Tls flush

**Found by:** An independent model tester.

**Symptom:** With TLS, `flush` returned before the window was written.

**Cause:** The TLS transport's buffer size omits the socket transport's.

**Fix:** `flush` waits for acknowledgements, which costs a round trip. A link's queue limit used the same size, so with TLS a write
of eight times the limit aborted no link. A link now writes at most 1 MiB at a time, and keeps and counts the rest while its
transport is paused.

**Tests:**

- `tests/client/producer/test_api.py::test_an_undelivered_window_raises_once_and_is_then_only_counted`
- `tests/transport/test_queue_limit.py`. Its expected failure wrote to the transport directly, which no caller does. It now sends
  the same bytes through the link, on asyncio and on uvloop, and fails on both without the fix.
