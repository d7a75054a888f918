# L50: a burst of results gives a live reader a gap

**Found by:** A lead of an independent model tester of the gateway, reproduced on real processes by the gateway's
developer.

**Symptom:** Without an archive, one incomplete window held back 25 s of results with 30,000 missing sources each. A
connected reader got 206 of 280, with 7 gaps.

**Cause:** The buffer evicted at 3,600 results or 64 MiB, whether or not its readers had them.

**Fix:** It knows its readers' cursors, and keeps unread results up to eight times those limits. The reader then got 280
of 280. The cost is that a slow reader can hold 512 MiB for its output; beyond that it still gets a `gap` event.

**Tests:**

- `tests/gateway/test_result_stream.py::test_a_burst_above_the_buffer_limits_gives_a_connected_reader_no_gap`
- `tests/gateway/test_result_stream.py::test_the_unread_results_of_a_slow_reader_are_bounded_and_released`
