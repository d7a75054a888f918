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

## Member gateways

`redundant_gateway_return_loses_windows` posts every reading to two members without `?redundant=true`, at about 70% of a core each.
It still failed, for three other reasons. The returning gateway's backlog, the first suspect, was not one of them.

| Cause | Evidence | Fix |
|---|---|---|
| Half of the shards move back 7 s after the return. Their replay blocked the event loop, and the placers removed the new primary. | "gateway failed" 0.29 s after "gateway shards moved", and 0.31 s after the failover at the crash | The replay has steps by source, with heartbeats between them. They include probe replies, because one replay then exceeded the peer's 0.7 s. |
| A partly shed request cost more than a whole one, so the overload sustained itself. | 251 ns per reading while shedding, against 166. In microbenchmarks, the `refused` ranges took 23 ns and the join with a copy 14. | A kernel encodes the ranges in 5 ns. Shed rows are left out of the comparison with the log, and a copy's lag does not count. |
| The controller took the backlog of a replay for a loss of capacity. | A run shed 0.036 coverage-seconds at the move. The cause is inferred from that timing. | For 3 s after shards change owners, shedding starts at 70% of the deadline. |

Each run had five cores of a 32-core VM, beside other work. The case calibrates its rate, which was 3.7 to 5.9 million readings/s. No result was wrong.

| Code | Lost coverage-seconds in each run |
|---|---|
| Before | 0, 0.52, 14.7 |
| With the first two fixes | 0, 0.068, 0.036, 0 |
| With all three | 0, 2.59, 0, 0, 0, 0 |

The 0.068 came 35 s after the move, when a gateway's CPU time rose from 60% to 99% at a constant rate. After 4 s at 6.5 million readings/s and a
return to 3.8, coverage was 56% after 14 s before the fixes, and whole from the fifth window on with the second fix, in one run each.

**Rejected:** A member sent each report to its peers, which answered a copy without decoding it. Both copies usually arrive together, so that
saved little: that overload cost 3.0 instead of 3.7 coverage-seconds, and two pairs of returns at 4.3 million readings/s lost 2.2 and 2.2 instead of 0 and 2.7.

**Tests:** `tests/gateway/connectors/http/test_submission.py`, `test_a_copy_of_a_partly_shed_request_needs_no_join_until_the_shed_sources_change`
and `test_the_backlog_of_a_stall_such_as_a_handover_sheds_nothing`. The third fix is now part of [one rule](../gateway-overload.md#fourth-attempt).

**Still open:** In the run that lost 2.59, the survivor was already saturated as the primary of every shard, and the loss began with the move. A move just
before a deadline replays two windows, for 0.5 s or more, although the former primary has delivered the first. Moving just after a deadline, or
replaying between requests, would shorten the pause; neither was built. Recovery from an overload still takes more than two windows.

At 5bada28 the case lost no coverage in three of three runs, each on eight cores of an otherwise idle VM. No change was aimed at it, so the cause above may remain.

On five cores of a VM with a load average of 62 to 165, the case lost 5.5 and 39 coverage-seconds, without a wrong result. In the second run the calibration had put the
gateways at 73 to 98% of a core before the fault. With `?redundant=true` it lost none in one run, but at only about 50%, so that run does not show that the cause is gone.
