# H118: a stream that starts within a frame is closed

**Found by:** An acceptance check with a mock of a serial device server.

**Symptom:** If each connection began within a frame, there was no result.

**Cause:** Any bytes other than SYNC and FRAMESIZE ended the connection. After a wrong checksum, the splitter also trusted the frame's size.

**Fix:** After invalid bytes, the splitter searches for SYNC with the stream's IDCODE, and accepts a frame only with a valid checksum. Without
the IDCODE, a data byte 0xAA would announce a frame of up to 64 KiB, and delay the search for that long. Each run of invalid bytes counts once, as
`checksum`. The connection is closed after 1 MiB without a valid frame, which bounds the checksums' cost.

**Failed attempt:** A regular expression for each IDCODE took 7% of a reconnecting gateway's time to compile.

**Test:** `tests/gateway/connectors/c37118/test_c37118.py::test_a_stream_is_resynchronized_after_a_partial_frame`
