# W101: A lagging redundant producer is not awaited

**Found by:** An independent model tester of the clients.

**Symptom:** One of two gateways lagged by 400 ms, and the other missed a window's last reading. The result had 9 of 10.

**Cause:** A LAGGING copy blocked a redundant source only if it already added readings.

**Fix:** It always blocks the source. At 70% of the deadline, the leaf tells a redundant producer that still lags to send its last row,
and to refuse further readings of that window as `late`. The wait ends without that row only if the producer does not acknowledge this.

**Cost:** Results wait for the slower gateway, for up to 70% of the deadline instead of 35%. `CopyConflict` has the optional
fields `final_sources` and `redundant_sources`. A producer of 0.2.2 ignores them, so its sources are lost while it lags beyond the deadline.

**A regression of the first fix:** With 30,000 redundant sources and 900,000 readings/s on three workers, a producer that lagged by
1.5 s cut the coverage to between 0.17 and 0.40, because the union began at 70% of the deadline. Two changes restore 1.0. A copy that is a
prefix of a sealed one needs no union. A producer that lags by over 80% of the deadline sends its last row at the first request, except
for a quarter of the sources of which it has no reading yet. On crowded cores, with a deadline of 1 s, results then took 850 to 1,030 ms at a
lag of 0.6 s, and 510 to 870 ms at 1.5 s. 0.2.2, on less crowded ones, took about 700 and 390 ms.

The lagging producer also recorded each refused reading in a loop over its sources, which made it lag further. That is now an array
operation. At 500,000 readings/s and lags of 0.7 to 1.4 s, it uses 140 to 180 ms of CPU time per second: 270 to 380 with the loop, and 50 to 70 in 0.2.2.

**Tests:**

- `tests/worker/test_sender_patterns.py::test_a_window_includes_the_last_reading_that_only_a_lagging_redundant_producer_gets`
- `tests/worker/test_sender_patterns.py::test_a_redundant_producer_that_lags_beyond_the_wait_refuses_what_the_result_lacks`
- `tests/worker/test_sender_patterns.py::test_a_redundant_producer_that_cannot_finish_in_time_delays_no_result_and_causes_no_union`
