# H111: redundant gateways stay overloaded after one lags

**Found by:** The project's own runs of `redundant_gateways --seed 2`, for H17, and of the fault campaign's seed 2.

**Symptom:** On crowded cores, both gateways began to shed when a crashed one returned, and coverage did not recover within 90 s.
0.2.2 did the same there, and failed the campaign's seed 2 in the same way. On idle cores, 0.2.2 lost at most 0.004 coverage-seconds
at the return, in three of three faults. b0a83e2 lost 0.012 to 0.146, and once never settled.

**Cause:** A redundant producer that lags by over 35% of the deadline makes both send raw readings, so that the leaf can prove its copy
whole. With a lag of 0.5 s, two in-memory producers sent 14,300 raw readings for 6,000 distinct ones, as in 0.2.2. That work prolongs the
lag, and shedding removes little of it. In a profile of the returned gateway, its input took 15% of the time, and conflicts and copies
about 70%. This may also be H17's loss of 12.4 coverage-seconds in the same benchmark.

**Partial fix:** Three changes reduce the work or the lag.

- A producer looked up the receivers of every list in every conflict, which took 16% of that profile. It now does so once per epoch.
- The refusals after a final row are recorded without a loop over the sources; see W101.
- A gateway that starts with a lag no longer raises its target lag; see H101.

**Test:** `tests/worker/test_lag_costs.py::test_a_producer_routes_the_sources_of_conflicts_once_for_each_epoch`

**Still open:** The raw readings remain, so gateways without spare CPU time can still stay overloaded. Omitting them would bring back
W101's wrong results. A digest of the lagging copy could replace them while it is a prefix of the other, which was not built.
`test_a_lag_does_not_make_redundant_producers_send_most_of_their_readings_raw` shows the extra work, not the overload.

**Cost:** The partial fix did not restore 0.2.2's figures. Three runs each of `redundant_gateways --seed 2 --actions crash --phases 50 500`
alternated on an otherwise idle VM, whose host was busy at times. No checked result was wrong. In coverage-seconds, for six faults each:

| | 62745e0 | 9fecdff |
|---|---|---|
| A gateway crashes with the root's domain | 0 in all | 0 in four; 1.1 and 1.7 |
| It returns | 0 to 0.15 | 0.09 to 1.8 |

In an earlier series, 62745e0 lost up to 0.77 at a return and once timed out, on a starved VM. W101's fix is kept, because its wrong results are worse.

**Since sources have owners,** the mechanism and the tests above are [deleted](../deleted-reconciliation.md).
A lagging or returning replica sends each window once and never its raw readings, and no leaf waits for it (`tests/worker/test_replicas.py`).
