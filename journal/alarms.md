# Where an alarm's state lives

An alarm must keep its state and time when its worker, its domain, the leading placer or a gateway fails. Placers and gateways must
report the same changes. At 100/250 ms it may add almost nothing to the root's cluster and the placers.

| Option | Result |
|---|---|
| Each placer and gateway computes it from its own subscription | Not built. It is free for the workers. But two subscribers get different results in a failover, so their times differ and a receiver cannot deduplicate. A restarted one needs a new protocol to copy a peer's state. |
| The leading placer computes it, and writes changes to the store | Not built. It puts writes at the data's rate on the repair path, stops without a majority, and loses a running `for_ms` with the leader. |
| In the root's table kernel | Not built. Aggregates have no state or standby. |
| An operator for each alarm | Not built. Each costs a hosted operator, and a subscription by every placer. |
| **One stateful operator for each pipeline** | Chosen. It needs no new message, epoch field or replication. It reads the outputs' moments, not the source means. |

`python -m benchmarks.operators.alarm_costs --seconds 8` has 40,000 sources at 100/250 ms. It ran on three cores of a machine with a
load average of 60 to 90, and alternated twice. The figures are CPU milliseconds per window, with child processes.

| Alarms | All three workers | Each placer |
|---|---|---|
| 0 | 7.7, 8.4 | 14.0, 13.8 |
| 1 | 11.6, 10.6 | 13.2, 12.7 |
| 100 | 13.3, 11.9 | 15.6, 13.8 |

So the first alarm costs 2 to 4% of a core, over the primary and its standby, and the placers' share is below the noise. They keep the
latest report and decode it only for a query. It was not run at full size. On the fast workload, `plan` takes the same time with it.

## Decisions within it

**A gap of up to 2 s is ignored.** "Unknown while results are missing" and "no repeated change through a failover" conflict at
100/250 ms, where a failover can lose windows: each would be `active`, `unknown`, `active`. Debouncing by `for_ms` fails for
`for_ms: 0`, and would hide an outage for an hour with a long one. `unknown` is dated from the gap's first window.

**An operator without input sends nothing,** so it cannot announce `unknown`. Each report has an expiry and the time that the change
would have, and readers apply it. The operator later logs the same change, with the same id. My first version took that time from the
last report alone. A random test showed it two windows early, when a usable window was still uncommitted, so gateways now keep the
greatest. A placer's `since_ms` of `unknown` can still be early by up to a deadline in that case.

**Reports have only committed windows if the deadline exceeds the window,** because up to three earlier windows are then missing from
the state. That delays a change by 300 ms at 100/250. With a shorter deadline the current window is included, or a 15-minute window
would wait for 15 minutes. If a later partial then reverses it, the gateway sends a correction.

**The report carries the recent changes,** so a gateway stores nothing, and a restart repeats them with the same ids.

**Coverage needs the sources' values,** which workers do not have. They are one compressed string in the parameters. That takes the
fast workload's graph from 28 to 142 KB, which each worker receives once per deployment. Quantizing them would be smaller, but would
disagree with `result.coverage` at the limit.

## Detailed rules at 5b4ba9f

The manual stated these until it was reduced to what a user can rely on.

### Placement

All of a pipeline's alarms are one operator and output, `alarms:state`, which reads their outputs. It has the greatest weight of those
outputs and `allowed` of the first, and a measured demand. Its state has a
standby in another failure domain, so no placer or gateway holds any. If both copies are lost, every alarm starts again as `unknown`.
Gateways do not archive or stream this output.

At 100/250 ms and 40,000 sources, one alarm added 2.2 to 3.9 ms of CPU time per window to the workers, and 100 alarms 3.5 to 5.6 ms. The
placers' share was below the noise (`python -m benchmarks.operators.alarm_costs`, two runs each, AMD EPYC under other load).
