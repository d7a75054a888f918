# R29: a reader that never reads stays connected

**Found by:** A lead of an independent model tester of the gateway, reproduced on real processes by the gateway's
developer.

**Symptom:** A reader of small results that read nothing was still connected after 60 s, against a limit of 30 s.

**Cause:** Progress was checked only during a blocked write, and the kernel's send queue takes megabytes first.

**Fix:** It is checked whenever the send queues hold data, and the connection is reset.

**Tests:**

- `tests/gateway/http/test_responses.py::test_a_reader_of_small_chunks_is_disconnected_only_if_it_accepts_no_data`
