# W101: A lagging redundant producer is not awaited

**Found by:** An independent model tester of the clients.

**Symptom:** One of two gateways lagged by 400 ms, and the other missed a window's last reading. The result had 9 of 10.

**Cause:** A LAGGING copy blocked a redundant source only if it already added readings.

**Fix:** It always blocks the source. At 70% of the deadline, the leaf tells a redundant producer that still lags to send its last row,
and to refuse further readings of that window as `late`. The wait ends without that row only if the producer does not acknowledge this.

**Cost:** Results wait for the slower gateway, for up to 70% of the deadline instead of 35%. One that lags beyond that causes two
unions in each window instead of one. `CopyConflict` has the optional field `final_sources`. A producer of 0.2.2 ignores it, so its
sources are lost while it lags beyond the deadline.

**Tests:**

- `tests/worker/test_sender_patterns.py::test_a_window_includes_the_last_reading_that_only_a_lagging_redundant_producer_gets`
- `tests/worker/test_sender_patterns.py::test_a_redundant_producer_that_lags_beyond_the_wait_refuses_what_the_result_lacks`
