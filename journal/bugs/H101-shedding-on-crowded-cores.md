# H101: on crowded cores, a gateway sheds for its senders' lag and does not readmit

**Found by:** A lead of an independent model tester, reproduced on real processes by the gateway's developer.

**Symptom:** Five pipelines of ten sources ran on a gateway that shared a core with six busy processes. With senders that lagged by
40 or 50% of the deadline, it covered 16 to 105 of 150 windows in five runs, and with prompt senders 148.

**Cause:** Waiting for a core counts as busy, so the gateway seemed saturated at any load. It then shed to reduce a lag that was not
its own. Only idle time raised the budget enough to readmit a whole client.

**Fix:** A lag of 20 to 55% of the deadline that is steady while the gateway is idle raises the target to 25% above it.
A busy gateway without a backlog also probes for a larger budget, at doubling intervals. Two runs that began idle then covered all 150 windows.

**Failed attempts:** With the raised target alone, one late interval still shed two clients for the rest of a run. Raising it only
once nothing more could be shed never applied, because the budget settled above that. Taking a steady lag at the start for the
senders' covered all windows in two runs, but a restarted gateway's backlog looks the same. It then held that lag for good, at which a
redundant producer sends raw readings.

**Cost:** Probes disturb a real overload. In single runs of H11's benchmarks on a shared machine, mean coverage went from 0.31 to 0.28
(`kafka-json`), from 0.26 to 0.25 (`http-arrow`) and from 0.28 to 0.32 (concentrators).

**Second fix:** The controller [was replaced](../gateway-overload.md#fourth-attempt). Only a lag that arises while the gateway is busy is its backlog, so it need
not have been idle. The price is that a backlog at its start counts as the senders' lag, up to 55% of the deadline, until it drains.

**Still open:** A gateway that never sleeps sheds for a senders' lag that begins later, or exceeds 55% of the deadline.

**Not built:** Lowering the estimate of the senders' lag while shedding. On crowded cores nothing shows when it is too low, and the budget would then fall without bound.

**Tests:**

- `tests/gateway/test_overload.py::test_a_sender_s_steady_lag_sheds_nothing_on_crowded_cores`
- `tests/gateway/test_overload.py::test_a_backlog_at_the_start_raises_no_target` (expected to fail)
- `tests/gateway/test_overload.py::test_shedding_ends_after_a_stall_on_crowded_cores`
