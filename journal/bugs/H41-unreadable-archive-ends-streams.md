# H41: unreadable archive ends streams

**Found by:** An independent model tester of the gateway.

**Symptom:** An unreadable archive ended every result stream.

**Cause:** Each gap consulted the archive, and its error reset the connection.

**Fix:** A stream consults it only to resume, or for windows that memory no longer has. After an error or 5 s it
continues from memory.

The original case injects faults only into the ingesting process, which no longer opens the archive, so its pass is no
evidence. Its port also attaches `strace` to the output process, and requires that an error was injected; its verdict is unchanged.
The reader gets 0 of 20 results on 0.1.0, with 38 injected errors, and 20 of 20 now, with 10.

**Tests:**

- `tests/gateway/test_result_stream.py::test_a_stream_continues_from_memory_if_the_archive_cannot_be_read`
