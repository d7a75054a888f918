# H64: held values after clock step

**Found by:** An independent model tester.

**Symptom:** After most workers' clocks had led for 2 s, subscriptions delivered nothing for as long as the lead.

**Cause:** The producer's clock sealed held values of a future window, and a subscription's windows only increase.

**Fix:** The unreleased `hold_ms` key was removed, so the producer's clock sealed no values. Since it [returned](../held-values.md), a step of
the clock is a gap, which ends every hold (`test_a_clock_that_leads_briefly_blocks_no_subscription`).

**Test:** `tests/simulation/test_fleet_time.py::test_a_state_that_began_while_fleet_time_was_ahead_restarts_once_it_steps_back`

**The same mistake elsewhere:** In simulation seed 91669, a classifier's state began during such a lead, so every later window
counted as committed. That state now restarts once an earlier input arrives.

**Limit:** If the senders' clocks lead too, future windows are delivered, and a subscription must be opened again.
