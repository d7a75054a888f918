# Tuning Flink as a fair peer

## Problem

The recovery, CPU and memory targets are ratios against tuned Flink, so any slack in the Flink set-up
is a false gain. The first Flink job sent single records, used uniform rates and a fixed tree, computed
no variance or total, had no classifiers, checked only counts, and often missed the root with its fault.

## Conditions

Flink 2.3.0, OpenJDK 17, one 32-core AMD EPYC machine, the reference workload (seeds 1 to 3).
**The machine was shared**, except in "On an idle machine", at times with over 500 runnable processes. "Busy" is the whole
machine's busy cores during the steady state. Unless a range is given, each row is one run with one
fault of each kind, 50 ms before a window's end: differences below about 0.15 s or 0.4 cores are noise.
Most runs ended a fault's observation after 2 s of full coverage. No checked result was incorrect.

## The rewrite

| 10 TaskManagers, 500 ms timeout | Cores | Memory (GB) | Latency (ms) | Crash (s) | Pause (s) |
|---|---|---|---|---|---|
| First job, three faults of each kind | 5.1–5.6 | 9.4–9.9 RSS | 22–25 | 0.52–0.86 | 0.76–0.85 |
| Rewritten job (the base below) | 2.07 | 2.07 PSS | 41 | 0.33 | 0.60 |

These changes were made together and not measured separately: columnar batches; two stages instead of
four, so that a restart deploys 15 tasks instead of 41; the job's jar on the system class path; a
class-data sharing archive; a 256 MB heap without managed memory; logging at WARN.

## One setting at a time

The base has 10 TaskManagers, a 500 ms timeout, 100 ms heartbeats, 4 readers, 1 batch per window,
the serial collector and the C1 compiler only.

| Change | Busy | Cores | PSS (GB) | Latency (ms) | Crash (s) | Pause (s) | Kept |
|---|---|---|---|---|---|---|---|
| Base | 19 | 2.07 | 2.07 | 41 | 0.33 | 0.60 | |
| Without `ArchiveRelocationMode=0` | 15 | 2.25 | 2.48 | 32 | 0.40 | 0.71 | no |
| C2 compiler | 27 | 4.33 | 2.51 | 160 | 0.71 | 0.77 | no |
| C2 compiler, 60 s warm-up | 28 | 1.89 | 2.26 | 77 | 0.81 | invalid | no |
| 60 s warm-up | 17 | 1.33 | 2.11 | 24 | 0.28 | 0.52 | option |
| G1 collector | 15 | 2.52 | 2.27 | 58 | 0.28 | 0.51 | no |
| 50 ms heartbeats | 11 | 3.00 | 2.07 | 35 | 0.29 | 0.65 | no |
| 166 ms heartbeats | 14 | 1.70 | 2.04 | 38 | 0.24 | 0.61 | a third of the timeout |
| 10 batches per window | 17 | 2.15 | 1.80 | 13 | 0.25 | 0.72 | 5; 2 at 60 TaskManagers |
| 10 readers | 23 | 2.01 | 2.23 | 49 | invalid | 0.60 | no |
| 8 MB of network buffers, `-Xms32m` | 12 | 2.28 | 1.80 | 33 | 0.37 | 0.67 | no: untested at 60 |
| Adaptive scheduler, 5 batches | 18 | 2.09 | 1.82 | 19 | 0.20 | 0.68 | no: within noise |
| `CompileThresholdScaling=0.1`, 5 batches | 17 | 1.41 | 1.94 | 8 | 0.46 | 2.51¹ | no: inconclusive |
| Default failover settings, 5 batches | 25 | 0.54 | 1.77 | 72 | 24.0 (LCS 23) | 47.1 (LCS 48) | `--profile default` |

¹ Probably a load spike; the log shows one restart with slow task start-up.

The C2 rows ran on a busier machine than the base, so they do not show that C2 is worse in a
long-running cluster. Repeat them, the adaptive scheduler and the compile threshold on an idle machine.

## Heartbeat timeout

"Stable" means no restart and no lost coverage in 20 s without a fault, which is a weak test and
favours Flink. The first attempts ran all JVMs in one session (see "Wrong guesses").

| TaskManagers | Timeout (ms) | One session for all JVMs | One session per JVM (29–30 busy cores) |
|---|---|---|---|
| 10 | 500 | No restart in the 5 s steady states above. With ZooKeeper, 1 restart in 20 s. | not run |
| 10 | **300** | Stable once, 13 restarts once, no result within 60 s twice | Stable; also for 8 s with ZooKeeper |
| 10 | 200 | not run | 6 restarts, LCS 5 |
| 60 | 1000 | Stable once, and in two shorter runs; two runs failed to start | not run |
| 60 | 700 | No result within 60 s, twice | Stable |
| 60 | **500** | not run | Stable; lower values not run |

The first profiles were therefore 300 ms and 500 ms. An idle machine allows much less (see below).

| Other runs (timeout / interval in ms) | Busy | Cores | PSS (GB) | Latency (ms) | Crash (s), LCS | Pause (s), LCS |
|---|---|---|---|---|---|---|
| 10, 300 / 100 | 29 | 1.42 | 1.91 | 72 | 0.83, 0 | 0.95, 0 |
| 10, 300 / 100, leader fails too | 28 | 1.90 | 2.12 | 67 | 2.26, 2 | 4.96, 4 |
| 10, 500 / 100, leader fails too | 28 | 2.04 | 2.10 | 66 | 3.86, 3 | invalid |
| 60, 1000 / 100, 1 batch, relocated archive | 23 | 8.24 | 12.27 | 118 | 1.21, 1 | 1.33, 1 |
| 60, 1000 / 100, 5 batches | 25 | 8.72 | 9.86 | 88 | 0.97, 0 | 2.57, 2 |
| 60, 1000 / 250 | 28 | 4.68 | 10.03 | 193 | 1.93, 1 | invalid |
| 60, 700 / 200 | 29 | 6.02 | 9.99 | 91 | not run | 1.75, 1 |
| 60, 500 / 166 | 29 | 5.19 | 10.06 | 99 | 1.50, 1 | not run |
| 60, 500 / 166, leader fails too | 30 | 6.15 | 10.57 | 157 | not run | 3.72, 3 |

At 300 ms each leader fault was followed by two more restarts or leader changes. A timeout that is
stable without a fault can be too low during a failover, so compare against Flink's best timeout for
each kind of fault: `--search-timeouts-ms` accepts `--faults`.

## On an idle machine

A 32-vCPU AMD EPYC VM, with ZooKeeper and a standby. One run per row: 20 s without a fault, then a
pause that includes the leader. Cores exclude the readers and the JIT compiler.

| TaskManagers | Timeout (ms) | Cores | Leader failover (s) | In the later trials |
|---|---|---|---|---|
| 10 | default (8 s measured) | 0.31 | not run | |
| 10 | 500 | 1.26 | 1.12 | |
| 10 | 300 | 1.34 | 0.82 | |
| 10 | 200 | 1.79 | 0.75 | |
| 10 | 150 | 2.05 | 0.63 | |
| 10 | 100 | 2.59 | 0.62 | Used for leader faults; 6 of 6 valid |
| 10 | **60** | 3.87 | 0.66 | 1 of 6 faults invalid; lower values not run |
| 60 | **200** | 7.27 | 0.57 | 3 of 5 leader trials completed within a limit of at most 45 s |
| 60 | 150 | 9.75 | 0.52 | 4 of 6 trials failed: 2 start-up timeouts, 2 HTTP 503 from the REST API |
| 60 | 100 | did not start | | |

The profiles are 60 ms and 200 ms. The comparison at 60 TaskManagers used the two completed trials at
150 ms, which favours Flink's recovery time and raises its CPU time. The HTTP 503 errors were not
diagnosed; they may be a missing retry in this harness during a leader election.

At 60 ms, 10 TaskManagers recover from a crash or pause in 0.14 s, faster than ridethrough. The loaded
machine's 0.83 and 0.95 s would have hidden that. The CPU ratio depends on the timeout: with default
failure detection, 10 TaskManagers use less CPU than ridethrough.

## Wrong guesses

- **The data path dominates CPU use.** With batches, the leaf tasks used 0.04 cores and the readers 0.02.
  RPC threads, which mostly carry heartbeats, used about 1 core at 10 TaskManagers. Flink trades CPU
  for detection time, so the default profile is its lower bound for CPU.
- **A few seconds of warm-up are enough.** The JIT compiler used 0.4 cores in the first 7 s of the
  steady state and under 0.03 afterwards. The report now separates `jit_cpu_cores`.
- **JVMs share a class archive by default.** It was relocated, and each JVM held a private 54 MB copy.
- **A process group is as good as a session.** With kernel autogrouping, all JVMs in one session had
  the CPU weight of one process, while ridethrough's testbed starts its processes in new sessions.
  Heartbeats were missed although the machine was 20% idle.
- **A restart keeps the placement.** After a false detection, two leaf tasks can share a TaskManager,
  and a fault then hits idle ones. The job is now resubmitted until every TaskManager has work.

## Stateful work

`benchmarks.flink_stateful --scale 0.25` on an idle 32-vCPU machine: 60 workers, 500,000 readings/s with detectors, and three
models. At full scale both systems saturated it: ridethrough had false failures and a delay of 1.09 s, and no Flink trial ended in 110 s.

| System (heartbeat timeout, checkpoint interval) | Latency (s) | Delay from a crash (s) | From a pause (s) |
|---|---|---|---|
| ridethrough, seeds 1 to 3 | 0.35 | 0.104, 0.035, 0.077 | 0.068, 0.054, 0.045 |
| Flink (200 ms, 1 s), seeds 1 and 2 | 0.30 | 0.285, 0.327 | 0.235, 0.280 |
| Flink (300 ms, 0.5 s), seeds 1 and 2 | 0.29 | 0.333, 0.333 | 0.422, 0.391 |

The medians' ratios are 0.25 and 0.21. A time limit ended the run before Flink's third seed, and before it printed the
checks' verdicts. The first job used managed list state, and recovered in 12 to 17 s. Its tasks spent that time initializing;
raw operator state with bulk reads removed it. Reporting that job would have been a false gain of 50 times.
