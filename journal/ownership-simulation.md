# Testing source ownership

## Problem

The simulator and the testbed fed the cluster from producers outside every failure domain, and judged results by what was
sent. With owners, a gateway may refuse or never answer a request, and the promise is about what was acknowledged.

## Design

- **The gateway's production code runs on the virtual clock**, including `HttpInput` and `Producer`. They await only sleeps and one
  future, so a substitute for those two sufficed. Driving `Forwarder` alone would have skipped the request log, the lease of a
  gateway that is no member, and the record of early readings.
- **Three classes of readings.** An acknowledged one must count once, an unanswered one may, and a refused one must not. For unanswered
  readings the checker first bounded only `count` and `sum`, so one could replace an acknowledged reading unnoticed. It now searches up to
  36 of them for a subset that gives every statistic. That does not scale to a request of 50,000 readings, where it bounds each statistic.
- **A late refusal counts as an acknowledgement** unless its window was due. The senders' order makes no reading late, so this keeps
  the strictness of the earlier check. It is stricter than the promise.
- **The testbed's HTTP sender leaves a slow attempt open** while it tries another gateway. Cancelling it would waste an overloaded
  gateway's work. The alternative was not measured.
- **Concentrators have 12 frame rates per decade.** Stations of one concentrator share their timestamps, so the reference workload's
  hundreds of distinct rates would have needed a concentrator each.

## Defects

Seeds are those of `python -m benchmarks.faults.simulate --ownership` at the time.

| Defect | Found by | Fix |
|---|---|---|
| A fence round that overlapped a backup's promotion granted its sources without a fence, and a window lacked acknowledged readings | Seed 14 | A shard change restarts the round |
| A partition between two gateways lost all coverage while it lasted | Seeds 18, 59, 113 | One side's shards fail over |
| The same, while the gateways could not reach the leading placer | Seeds 40, 261 | Followers pass on the gateways' reports |
| A rebalance replaced a backup 0.16 s before the primary's domain paused, which lost 0.33 coverage-seconds | `tests/faults/test_gateways.py` | The new backup gets the primary's log |
| A source that an update removed while its claim was pending, and a later one restored, was accepted but never claimed | Seed 147 | Each new catalog resumes the pending claims |
| An undeployment logged an error | Seed 59 | It is a warning |

## What the design cannot promise

- **Two Python producers share a window, and one is silent.** A Python producer has no lease. While it is cut off, or until it
  crashes, it accepts readings that its successor never learns of. The successor covers the window if its own first reading is near the
  window's start (seed 128). `tests/simulation/silent_producers.py` exempts the readings of such an owner. A producer that is
  cut off also accepts the readings of a source that is *unowned* in its epoch, for up to 2 s, while the placers grant that source
  to the other (seeds 411 and 421). The simulation reports those as violations.
- **A placer majority and one gateway are cut off from most workers and the other gateways.** The placers fail those gateways over,
  while the relays keep renewing their leases. In one schedule the minority side refused a reading as late, and the other side covered
  its window without it. No acknowledged reading was lost in 33 scripted schedules of this shape, but a later one showed that both
  sides can acknowledge a source. bugs/W142 has the fix and what remains.

## Open

Of seeds 40 to 548, five failed: 147, which is fixed, 411 and 421 above, and these two.

A partition between two gateways' domains costs more than the 2 s that the simulation allows in seeds 59 (0.11 coverage-seconds) and
301 (0.57). In 301 a rebalance during the partition swapped a shard's owners, and two sources stayed uncovered for 3 s.

The senders' retry timeout was 0.1 s in that search, and is 0.04 s again, as before the redesign. Retries draw random numbers, so those
four seeds then pass, and seed 261 loses 0.67 coverage-seconds in a partition. `test_ownership.py` pins the failing seeds with both values.

Members acknowledge a reading that leads the clock, and its pipeline is undeployed and deployed again. The source can then get another
primary, which has no record of that reading and covers its window. The `redeploy-True` case of
`tests/gateway/test_running_cluster.py::test_no_window_is_covered_that_lacks_a_reading_from_before_an_interruption` is expected to fail.

## Deleted test

`test_a_source_that_is_split_between_gateways_is_judged_by_what_was_sent` went with the leaves' wait for producers. Its promise is in
`test_ownership.py`, whose schedules include `balanced_gateways`. Its mutation is
`test_safeguards.py::test_gateways_that_count_as_replicas_cover_parts_of_a_split_source`.

## Measurements

The reference workload with one worker per cluster, one placer and three gateways, on four cores of a busy machine. One run each, of
16 windows, with a crash of `power-0` and its gateway 50 ms before a window's end.

| `--ingest` | Readings/s | Lost coverage-seconds | Recovery | Cores of the gateways | Violations |
|---|---|---|---|---|---|
| `http` | 2,050,152 | 0 | 518 ms | 0.60 | 0 |
| `c37118` | 1,995,950 | 0 | 537 ms | 0.81 | 0 |

## Wrong guesses

- Making every input shared looked like the mutation that restores the released defect. The placer's verification refuses such an
  epoch, so the test marks requests as redundant instead.
- Starting every script after the first claim fixed the tests that count epochs, but moved all others by about 0.4 s. Two evacuation
  tests then failed, so their outcome depends on the phase. Only the tests that count epochs now wait.
- A balancer without health checks cannot keep up behind a partition between two gateways, whatever the design.
- The C37.118 fault test seemed to need a wait for each restarted gateway. Its fixed timeline has since passed 7 of 7 runs, so both
  versions are kept. The fixed one leaves a replica 5.5 s to return.
