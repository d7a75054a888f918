# H41: unreadable archive ends streams

**Found by:** An independent model tester of the gateway.

**Symptom:** An unreadable archive ended every result stream.

**Cause:** Each gap consulted the archive, and its error reset the connection.

**Fix:** A stream consults it only to resume, or for windows that memory no longer has. After an error or 5 s it
continues from memory.

The original case injects faults only into the ingesting process, which no longer opens the archive, so its pass is no
evidence.

**Tests:**

- `tests/gateway/test_result_stream.py::test_a_stream_continues_from_memory_if_the_archive_cannot_be_read`
