# Operator processes and state

## The problem

Users' functions ran on the worker's event loop, so one segfault killed each worker that repair moved it to. Only the
classifier had state. It was copied whole, in one frame, under a key that any new source changed.

## Processes

Operators' processes are forked from one that has imported their kind. The worker forks that one on demand, so a worker
with only aggregates has no child. If an import starts threads, which a fork would lose, each process imports the kind itself.

At first each operator had its own process, because in a shared one a hang blocks the others and a leak has no owner. The
machines' records of the first full-size run showed the price: a full two-core worker spent 14 s of both cores and 2.1 GiB
on starting its detectors, did so again whenever it rejoined, and some machines reached their 8 GiB.

Now up to 16 operators of a kind share a process, and the log makes that safe: an instance can always be rebuilt. Calls are
answered in order, so the first unanswered one names the operator that crashed or hangs. A process holds only what can be
rebuilt in 25% of the deadline, and a call may block it for 15%. A second move within 10 s ends the sharing, which bounds
the delay from several faulty operators. Memory per detector, with its standby, fell from 23 to 3.2 MiB. Threads, and
forking from a signal handler, were rejected unbuilt: neither survives a segfault or a hang that holds the GIL.

## Pacing state transfers

Flow control counted only 256 KB fragments. A detector's log consists mostly of 12 KB inputs, so a repair queued all the
logs of a worker at once, ahead of its live inputs. It now counts every byte of the initial log, and each worker sends one
log at a time at 8 MiB/s. Spacing only the starts was not enough: on two-core VMs an 8 MB snapshot costs 0.15 core-seconds
at each end, all the slack of five models. So fragments are spaced too, and the rate falls to 2 MiB/s with four slow
operators. The price is a longer time without a standby, about 12 s for 100 detectors. A recovery is not paced, because
results wait for it. A slow evaluation that still waits for a core is cancelled if its input is replaced or the primary answers.

## What to replicate

Bytes and additional CPU time for one window, from `python -m benchmarks.state_replication` (medians of 15 windows on one
AMD EPYC core, without the transport):

| Operator, and its own CPU time | Replay inputs (chosen) | Ship snapshots | Evaluate on both |
|---|---|---|---|
| Detector with 60 s of 750 readings/s, 0.97 ms | 12 KB, 0.05 ms | 720 KB, 2.4 ms | 12 KB, 0.97 ms |
| Area model, 250 ms | 0.1 KB, 0.08 ms | 8 MB, 7.3 ms | 0.1 KB, 250 ms |
| `anomaly` over 13,333 sources, 5.9 ms | 214 KB, 3.5 ms | 2.4 MB, 7.7 ms | 214 KB, 5.9 ms |
| The analytics workload: 2,690, 12 and 5 of these, 5.6 cores | 34 MB/s, 0.15 cores | 2,050 MB/s, 6.5 cores | 34 MB/s, 5.6 cores |

Snapshots would need 16 Gbit/s between failure domains. A cold standby gets one only when the inputs that it replaces are
larger, which at most doubles its traffic. Replay has a price for the operator's author: the example detector's first
`commit_window` copied its whole minute, 0.39 ms that the standby repeated. Keeping one buffer per window made it 0.02 ms.

The simulator compared when a warm standby evaluates. The operator takes 250 ms, and its domain loses power or pauses at ten
phases from 0 to 0.45 s: 20 faults for each cell. The rows set `PRIMARY_TIMEOUT` to 1e9, 0.1 and 0.

| The standby evaluates | Evaluations per window | Total LCS, worst latency | With 150 ms of extra store delay |
|---|---|---|---|
| Only after its promotion | 1 | 0, 880 ms | 3.94, 961 ms |
| When its primary is silent (chosen) | 1 | 0, 791 ms | 0, 820 ms |
| Always | 2 | 0, 380 ms | 0, 820 ms |

Evaluating on both doubles the CPU time and saved no window.

## A primary that is not the standby

The first rolling restart on real processes (10 clusters at 68% of their `units`) restarted the state of four or five
detectors in 2 of 5 steps. Their standbys lived, but that cluster could not hold all its promotions, so the repair chose a
third worker. Better standby placement makes this rare, but cannot exclude it once a second failure follows the first.
So a primary that is new in its term first receives the log from an older standby, and commits the windows that it has
held meanwhile. In the Spin model with this step (three epochs, three windows, arbitrary clocks), 45 million states have no
error. If the standby may answer before it is in the new term, Spin finds a durable result that a later one does not extend.

## A worker starved by its own operators

With 120 detectors on one worker and three cores, the worker was declared failed about every 6 s, and each repair moved the
problem to the next. Niceness 10 gives a child a ninth of the worker's weight, which 40 runnable children per core outweigh.

| Change, each added to the one above | False failures |
|---|---|
| None | One every 6 s |
| At most two fast calls per core at a time; at most 32 replicas per loop iteration | None until window 72, in which every detector took its third snapshot |
| Compaction thresholds vary by a factor of 2 with the operator's name | None in 86 windows |

Slow calls have their own queue, one per core. Under processor sharing, 16 calls of 250 ms on 4 cores all end after 1 s and
all are late; in order, 12 are on time. Strict order would end 5 calls on 2 cores after 750 instead of 625 ms, so the last
round shares the cores. These two figures are calculated.

## Cut and lossy links

Streams have their own connections and fall back to the data plane's detours. The first version fell back after 0.5 s plus
the frame's size at 2 MB/s. At 1% loss and 40 ms a connection carries about 3.5 Mbit/s, and five classifiers sent 16 to 20,
because every partial input was forwarded. Streams restarted, sent their snapshots again and delayed partials. Now only 2 s
without any answer count, frames end at 256 KB, an incomplete input waits a fifth of the deadline, and large ones are compressed.

## Differences from the Spin model

Neither was added to the model.

- The log records no gaps; they follow from the windows' numbers. An idle operator then sends nothing, and a clock that
  jumps ahead cannot commit empty windows.
- Once a learner has the state, its acknowledgement also counts for `provisional`. Otherwise its promotion could drop a
  window that only the standby had acknowledged.

## Wrong guesses

- Streams first relied on their connection's order. The simulator's reordered and duplicated frames committed a window out
  of order, so records are numbered, and a gap opens a new stream.
- Cheap commits wait for the next evaluation, to save a wake-up. After an update the old version gets no further
  evaluation, so the new one waited for its snapshot and skipped three results, in 9 of 12 seeds at phase 0.85. A
  handover now defers nothing: 40 phases lose no result.
- A slow operator's last evaluation was timed for the release, as if it were an output. With 1% of the sources silent, a
  large detector then left no time for its four ranking levels, in 2 of 262 windows. Each later level now gets 8% of the deadline.

## Overhead

`python -m benchmarks.operator_overhead --windows 12`, one run on 8 cores of a shared AMD EPYC machine:

| Operator | Its own CPU time per window | Overhead | Memory with its standby |
|---|---|---|---|
| Detector | 1.56 ms | 1.61 ms (103%), 0.88 ms of it in workers | 23 MiB |
| Area model | 250 ms | 8.4 ms (3.3%) | 141 MiB |
| 2,690 detectors and 12 models | 7.2 cores | **61%, against a target of 25%** | |

The target allows 0.6 ms per detector. A process per operator pays a wake-up with cold caches, and two workers run their
replica's bookkeeping, for every window.

Sharing processes was expected to fix that, and did not: three runs on 4 cores of a loaded machine gave 52%, 84% and 68%,
and two more ended without a figure because the epoch changed. About two thirds of a detector's overhead is in the workers,
whose profile is flat: the cost is the replica's Python bookkeeping, not the wake-up. The model's overhead rose to 16 ms,
for a reason that was not found. On three saturated cores, `benchmarks.operator_faults` no longer loses a worker, but the
unrelated model still lost 15 and 28 of 69 windows.

## Separate machines

Each row is one run of `benchmarks.analytics` at 2,030,000 readings/s with five placers, on two-core VMs whose traffic
passes through user-space tunnels at MTU 1500. Those tunnels, and the VMs' own services, use the same two cores. No run had
a wrong payload.

The cascade uses 60 VMs, with 250 ms models at 70% of the declared `cpu`. Twelve crash, and twelve more 25 s later. The
last column is the on-time value from 5 s after the second crash, as a share of what the survivors can hold.

| Declared `cpu` per VM | Mean LCS of the first crash (target 0.25) | False failures and evacuations from the first crash on | Value (target 97%) |
|---|---|---|---|
| 1.05 (176 models) | **0.30**, of which 0.02 in the first 9 s | 0 | 99.6% |
| 1.3 (218 models) | **1.38** | **3** | **96%** |
| 1.3, demands understated five times | **3.95** | **3**, and 4 in the 8 s before | **88%** |

The root lost nothing in any of them. The two runs at 1.3 precede the change that excludes the wait for a core from an
evaluation's duration; until then, 1 ms detectors on a busy VM counted as slow. At 1.3, which puts five on a VM, models also missed windows
without any fault, so about half of the cores is the most that can be declared when the deadline equals the window.
Most of the loss follows the epochs that start new standbys and learners, not the failover.

**The whole analytics workload does not ride through on these VMs.** On 60 of them, workers were removed from the first
seconds on. On 120, it had no false failure before the first fault, but did not settle again afterward: nine faults, 17 s
apart, cost the root 11.5 LCS, states lost windows, and the run had 114 epochs, many of them evacuations and false
failures. The drains were refused for lack of live capacity. Two faults are doubtful: one also met a placer that was
still compiling, and in one the hosts disagreed on the leaders and injected up to 1.2 s apart. The checker reported four
results without a running path during that one. The likely cycle is that a repair copies hundreds of states at
once, the copies delay probes, and the evacuation copies more. Pacing the copies per worker is the untried remedy.

On one machine with 11 cores, at 4% of that size, drains, rebalances, an update and a rolling restart lost no result.
Fifteen faults with 1% of the sources silent, half of them with the leaders, lost the two partial windows above and one
model's window, whose cause was not found.

## The second full-size run

With shared processes, paced transfers and fewer moves, on 120 two-core VMs, the root lost 0.05 LCS in 6 faults, instead of 11.5 in 9.
No result was wrong. The three changes were not measured apart.

| Fault and its reversal | Phase | Mean LCS over the outputs | Root |
|---|---|---|---|
| Crash, pause, partition | 0.35 | 0, 0.43, 0.02 | 0 |
| The same | 0.95 | 0.16, 0.17, 0.44 | 0.027, 0, 0.024 |

Healthy workers were still removed after three of the faults. Two drains took 16 and 25 s. The update was still waiting when the run ended.

This run was also easier than the first: its placers had four cores instead of two, and no fault included a leader. A profiler
in the workers recorded 53 loop stalls of 150 ms or more. Eight were mostly garbage collection, of up to 280 ms, and 15 were
mostly off the CPU. They are not fixed.

## Detailed rules at 5b4ba9f

The manual stated these until it was reduced to what a user can rely on.

### Operators and their state

Aggregates run on the worker's event loop. Every other operator has a process at lower priority, and messages above 96 KiB
reach it through shared memory. Its state is a snapshot and a **log** of later inputs, which only the primary writes.

- The primary forwards inputs to its **standby**, and commits a window's best one at the release time. A snapshot is sent only if
  the logs differ or to shorten a cold standby's log.
- A standby accepts only the primary of its **term**: a run of epochs with the same pair.
- A new primary without a log first receives the standby's. A promoted learner's log counts only if it was synchronized in the last term.
- A log carries the definitions of earlier versions whose inputs it holds, so any worker can continue it after an update.
- A former primary or standby, or a standby whose log a provisional state displaces, retains its log, and **offers** it to the current
  primary, or to a shed operator's standby, until that has a final log which its own standby has acknowledged. `memory_mib` does not
  count a retained log.
- Only the logs of the **in-sync replicas** count, and later ones: the pair of the last term that may have had a durable result, even if it
  never received that term's epoch. A term in which no replica has reported a final state has no durable result, and leaves them as they are.
  The next epoch after such a report, if necessary an `adjustment`, ends that.
- A standby that runs in the standby epoch lists its inputs' keys in its acknowledgements. The primary commits an equal input by its key, and asks
  for one where its own is absent or incomplete. The acknowledgements also say which state each later evaluation used, which a durable result's must not exceed.
- A primary that finds no log starts a **provisional** state. An offered log replaces it, and gains its later inputs unless they
  are compacted. The provisional state becomes final after 300 windows, or once no worker has been down for 3 s. If half of the workers
  are down, its first results wait 0.25 to 4 s for an offer, by how long it had no input, but no window waits for over half of its
  remaining time.
- Results never wait for the standby. They are provisional until it has acknowledged their state in the current term.
- A warm standby takes over a slow evaluation after a quarter of the slack, at most 100 ms, of silence. The next epoch reuses the output for an equal input.

### Operator state

A result's state contains only earlier windows, each at most once, in order and from one epoch. Unless the state restarts,
every later result's state extends it, except that a failover may replace the newest windows of a `provisional` result.
A subscriber that is cut off together with a replaced primary keeps receiving that primary's results, marked `provisional`.
A state with a standby survives the loss of one failure domain. On a nearly full fleet, a repair may move a surviving operator, which
then has only one copy until the transfer completes. Its state restarts if that worker fails. That can be part of the same
failure only where domains overlap, or if the vacated worker has no room for the copy. If the link to the standby is cut, results are
provisional for about 2 s, until the stream is rerouted. `tests/simulation/test_operator_state.py` compares every payload and state with a
sequential computation.

A state also survives if all of its replicas are removed but one of their workers keeps running, for example when the placers are cut
off with a few workers, or a shed operator's worker is drained or stopped. Meanwhile the operator may run on a
provisional state, whose results are `provisional`. If the provisional state's
replicas are lost too, the state is still resumed once either former replica returns. A provisional state becomes final after
300 windows (`test_state_resumption.py`).

With a standby epoch this holds for the results of both epochs, and those of the state's standby are always `provisional`. The replicas may commit inputs
that differ by the rounding of their sums.

### Failures

Operators run in child processes. Once a kind has four on a worker, up to 16 small operators share one, with its module
globals and threads. If one crashes, leaks or takes 15% of the deadline, the others move to other processes with their
state and repeat the window. So a failure loses only its paths and causes no epoch. The worker's log, `status`, the
alert `OperatorFailing` and the missing reason `operator_failed:NAME` name it.

| Failure | Reaction |
|---|---|
| The function raises, calls `sys.exit`, or takes longer than the window or the deadline | The process continues |
| The process exits | It restarts with its state after 50 ms, doubling to 10 s |
| A call exceeds twice the deadline, and at least 3 s, not counting its wait for a core | The same. Each consecutive failure extends the timeout |
| Memory grows by 2 GiB | The same |
| Adding one window to a state fails twice | The state omits that window; if the next fails too, all pending ones |
| Restoring a state fails twice | The state restarts |
| After an update of the sources or metrics, the previous version fails four times before it has added its last windows | The state restarts |

### Scheduling

An operator that takes over 20 ms waits for the sources of the last three windows, at most until it and its consumers
still fit before the deadline. A worker runs one such operator per core at a time, in order, so an overload delays only
the last. It logs `an operator missed a window`.

Isolation and the standby cost about 1.8 ms of CPU time per window for a small leaf, and 16 ms for a 250 ms model
(`python -m benchmarks.operators.operator_overhead`, AMD EPYC). After a repair, a worker copies states at 2 to 8 MiB/s, and results are `provisional` meanwhile.
With thousands of operators other than aggregates on two-core machines, faults have still lost windows.
