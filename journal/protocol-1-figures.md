# Figures of frame protocol 1

These were measured up to commit 2e1f414. [The benchmarks](../docs/benchmarks.md) have the current ones.

Unless a section says otherwise, figures are from one 32-core AMD EPYC VM with 128 GiB, default settings, 5 placers with
etcd, and the reference workload at 2.04 million readings/s, with every result checked. They are given as median (worst).
A *shared* VM ran other work at the same time. **Bold** misses a target. Figures marked † were measured on release 0.1.0, and those
marked ‡ shortly before commit 85ae69d, without prefixes and the fusion of inner operators.

Run the commands from a checkout, after `uv sync --all-extras --all-groups`, with `etcd` on `PATH`. `GENERATOR` is the
script that wrote the reference workloads, which is not part of this repository. Without `--generator`, the cluster
benchmarks use a built-in generator with the same distributions.

LCS is defined in the [architecture](../docs/architecture.md). *Recovery time* runs from a fault 50 ms before a window's end until
the subscriber has a full result for that window or a later one.

## Ride-through at 1,200 workers

`python -m benchmarks.ride_through CASE --seeds 231 232 233 234 --generator GENERATOR`, with two seeds for 15 faults. Each
case crashes, pauses and partitions its targets. The target is an LCS of 0. No run had a violation.

| `CASE` | Targets | Faults with LCS 0 | Worst classifier, worst region | Longest gap (s) | Longest detection to commit (s) |
|---|---|---|---|---|---|
| `matrix --shard I 3`, for I from 0 to 2 | The machine, cluster, region and power domain of the root and of the most leaf value, at five phases | 120 of 120 | 1, 1 | 1.29 | 0.16 |
| `leaders` | The root's power domain, the leading placer and etcd's leader | 15 of 15 | 1, 1 | 1.26 | 0.15 |
| `stragglers` | The root's power domain, with 1% silent and 5% late | 15 of 15 | 1, 1 | 1.00 | 0.17 |
| `domain --tls --seeds 91` ‡ | The root's power domain | 3 of 3 | 1, 1 | 1.27 | 0.31 |

These runs need all 32 cores: the kernel spends up to 4 CPU-seconds on tearing down 240 crashed workers while the survivors
recover.

`domain --seeds 94 95 96` ‡, alternating with commit c8742e7, called `baseline` below. The VM's host was contended, more so during `baseline`'s runs, so
this overstates the gain. Copy `ride_through.py` and `trials.py` into that commit's `benchmarks/` to run it.

| | ‡ | `baseline` |
|---|---|---|
| Recovery from a crash (s) | 0.53 (0.79) | 0.95 (2.51) |
| From a pause | 0.39 (0.53) | 0.59 (0.92) |
| From a partition | 0.38 (0.70) | 0.68 (0.90) |
| LCS of a run | 0 (0) | 0.001 (1.24) |
| Median latency (ms) | 136 (207) | 230 (456) |

| Measure | Command (`python -m benchmarks.…`) | Target | Result |
|---|---|---|---|
| Output value after a domain's loss at 97% utilization, against a linear-programming bound | `shedding --seeds 231 232 233` | 99% within 1 s | At least 99.94% in every window, from 0.95 s; no further failure |
| One fault-free hour, with 3% CPU steal | `ride_through fault-free --seeds 224` | 99.9% complete | All 3,598 windows; no false detection |
| Its latency | | p99 150 ms | Median 60 ms, p99 112 ms, worst 153 ms |
| Two minutes with 1% silent and `min_coverage=0.98` | `ride_through fault-free-silent --duration 120 --seeds 235` | p99 150 ms | 57 ms |
| One of two gateways fails with the root's domain | `redundant_gateways --workers-per-cluster 20 --phases 950 --seed 91` ‡ | LCS 0 | 0 in 3 faults |
| Planned changes | `maintenance drain inventory update-values restart-placers --seeds 91` ‡ | LCS 0 | 0 |

Latency depends on the VM's host: with heavy CPU steal, two fault-free runs of 8 and 10 minutes had a p99 of **339** and **222** ms ‡.

## Beside Flink

`python -m benchmarks.flink_comparison --workers 10 --seeds 241 242 243 --flink-timeouts-ms 60 100`, and `--workers 60`:
alternating, at 50% utilization. Flink 2.3.0 has batched input. Its first heartbeat timeout is the lowest that ran
for 20 s without a restart on an idle VM; the second is for leader faults. At 60 workers both are 200 ms, because no trial at
150 ms completed.
[Its method and remaining biases](../benchmarks/peers/flink/README.md). The target is half of Flink's figure.

| | 10 workers | Flink | Ratio | 60 workers | Flink | Ratio |
|---|---|---|---|---|---|---|
| Recovery from a crash (s) | 0.090 (0.148) | 0.146 (0.194) | **0.62** | 0.070 (0.081) | 0.463 (0.491) | 0.15 |
| From a pause | 0.093 (0.160) | 0.201 (0.232) | 0.46 | 0.123 (0.127) | 0.430 (0.437) | 0.29 |
| From a crash, seeds 221 to 223 | 0.067 (0.071) | 0.160 (0.176) | 0.42 | | | |
| From a pause, seeds 221 to 223 | 0.098 (0.103) | 0.125 | **0.78** | | | |
| From a crash with the leader | 0.197 (0.236) | 0.634 (1.010) | 0.31 | 0.181 (0.228) | 0.915 (1.088) | 0.20 |
| From a pause with the leader | 0.180 (0.260) | 0.684 (1.215) | 0.26 | 0.187 (0.204) | 1.066 (1.111) | 0.18 |
| CPU (cores) | 1.50 (1.80) | 6.23 (7.74) | 0.24 | 2.35 (2.57) | 10.0 (10.0) | 0.24 |
| Memory (PSS, GB) | 0.91 (0.92) | 2.13 (2.63) | 0.43 | 1.32 (1.32) | 10.6 (10.6) | 0.12 |
| Fault-free latency (ms) | 20 (27) | 12 (15) | | 15 (18) | 24 (24) | |

- Every recovery time includes the 50 ms until the window ends.
- Both series at 10 workers were disturbed: seeds 241 to 243 by 6% CPU steal, and 221 to 223 by other work. They disagree, so the
  target is not established for either fault without the leader.
- These timeouts are at Flink's limit of stability. At 10 workers it restarted before three of its six pauses without the leader,
  which are excluded. At 60 workers, two of its six trials did not complete, so its figures are from two runs.
- Flink has the lower latency at 10 workers. Most of its CPU time is heartbeats: at 10 workers it uses 1.3 cores with a
  500 ms timeout, and 0.3 with its defaults.

Flink lost one window in each of three faults with the leader. Otherwise neither system lost coverage. The median runs at 60 workers:

![On-time coverage around each fault, for ridethrough and Flink](../docs/images/flink-coverage.png)

## Separate machines

AMD EPYC VMs with TLS, 5 placers on hosts of their own, and default settings, including etcd's. The network is tunnelled in
user space, and processor speed differs by up to a factor of 2 between VMs. Each row is from one run, and every recorded
result was checked.

```sh
python -m benchmarks.fleet_scenario > scenario.json
ridethrough fleet run pipeline.json inventory.json scenario.json --hosts "$HOSTS" --index "$INDEX" \
    --credentials credentials --start-time "$UNIX_TIME" --data-dir data --history-dir history \
    --placer-hosts 5 --load-hosts 2 --subscriber-hosts 1
ridethrough fleet merge histories
```

### 1,200 workers on 68 VMs

‡ 2,040,000 readings/s. Each cluster has a 4-core VM, and each power domain is a site. Round trips between sites are 20 to
60 ms, and the median result latency is 149 ms. Every 20 s, the testbed crashes, pauses or partitions the root's power domain, at
five phases. All 15 faults had LCS 0, against a target of 0.25, and there was no violation. Recovery time is 0.40 to 0.55 s
(3 faults), and detection to commit at most 0.23 s.

A run at ad809ae applied 66 faults in 20 minutes, 42 of them at random: partitions of one and two domains, one-way partitions,
power losses of domains and of placers, pauses, clock steps and slow disks. None of its 7,626 results was wrong. With the faults added
to the history, it has no violation, and detection to commit took at most 8.4 s. Without them, `fleet merge` counts time in which no
placer ran, reports 11.5 s and exits 1.

| Faults | Count | LCS | Time to the repair |
|---|---|---|---|
| One domain's partition, power loss or pause; 7 had the root | 30 | 0 | At most 1.4 s |
| The same, 2.6 and 3.9 s after another domain's return. The cause of the delay is unknown. | 2 | **0.52, 3.77** | 2.6 s, 4.9 s |
| A domain's fault within seconds of a power loss of three or five placers | 10 | 23.2 in all | At most 7.8 s from their restart, or from the fault if later |

### 12,000 workers on 246 VMs

‡ 30,000 operators, 600 clusters and 20,400,000 readings/s, on 200 worker VMs of 5 cores, without added delay. It uses
`--load-hosts 40` and the scenario options `--interval 25 --outage 6`, so rebalances continue between the faults. The median
result latency is 223 ms, and the run had no violation. The targets are 1 s and an LCS of 1.

| Loss of the root's 120 clusters | LCS at phase 0.05 | 0.25 | 0.5 | 0.75 | 0.95 | Longest detection to commit (s) |
|---|---|---|---|---|---|---|
| Crash | 0.19 | 0 | 0 | 0 | 0 | 0.44 |
| Pause | 1.00 | 0.01 | 0 | 0 | 0.64 | 0.43 |
| Partition | 0.72 | 0.001 | 0 | 0 | 1.00 | 0.60 |

The mean is 0.24. No coverage was lost to a domain's return or to a rebalance. Over the 367 windows, the worst classifier's
coverage was 98.4% and the worst region's 98.9%, and the longest gap between results was 1.9 s.

One 32-core machine carries this size with one worker per cluster. In `ride_through domain --scale 10 --workers-per-cluster 1
--seeds 231 232 233`, on a contended host, a crash and a pause had LCS 0 and a partition **2.5**. Each was committed within 0.55 s,
but other failure epochs in those runs took up to **2.4** s from their detection. `python -m benchmarks.control_plane --seeds 91 92 93` ‡
runs the placers alone, with 12,000 emulated workers. A client has the repair 0.43 (0.44) s after a crash, and 0.58 (0.62) s after a pause.

## Placement

Losses are expected losses in percent, and ranges are over seeds 101 to 103. `auto` has 1 s (5 s at scale 10) for the
placement and its bound, on 4 cores of a shared VM. Every placement is checked against capacities and restrictions.

    python -m benchmarks.placement reference --generator GENERATOR --seeds 101 102 103

The best known losses took 20 to 50 s of annealing (440 s at scale 10). The targets are 1.01 (1.03 at scale 10) and 1.25.

| Generator options | `spread` | `greedy` | `tree` | `auto` | Best known | Worst `auto` / best known | Worst `auto` / bound |
|---|---|---|---|---|---|---|---|
| `--seed 1` | 7.794 | 1.596 | 1.553 | 1.508–1.512 | 1.516 | 0.997 | 1.051 |
| `--seed 2` | 8.997 | 1.310 | 1.255 | 1.219–1.220 | 1.229 | 0.992 | 1.064 |
| `--seed 3` | 7.726 | 1.476 | 1.408 | 1.345–1.346 | 1.348 | 0.998 | 1.042 |
| `--regional` | 6.364 | 1.680 | 1.651 | 1.565–1.566 | 1.570 | 0.997 | 1.038 |
| `--utilization 0.95` | 6.849 | 2.000 | 1.869 | 1.727–1.729 | 1.730 | 0.999 | 1.054 |
| `--scale 10`, one run | 7.582 | 1.594 | 1.482 | 1.444 | 1.460 | 0.989 | 1.102 |

### Other graph shapes

    python -m benchmarks.placement families --seeds 101 102 103 --families deep-chains deep-feeders deep-random binary \
        large-clusters-fail forest shared-leaves many-paths

The best known is `auto` itself with 20 s. **Bold** misses the target of 1.01: 9 of these 24 runs.

| Family | 1 s / best known | 1 s / bound |
|---|---|---|
| `deep-chains` | 1.009–**1.026** | 1.08–1.15 |
| `deep-feeders` | 0.998–**1.011** | 1.06–1.08 |
| `deep-random` | **1.012–1.019** | 1.05–1.09 |
| `binary` | 1.005–1.009 | 1.03 |
| `large-clusters-fail` | 0.999–**1.034** | 1.03–1.09 |
| `forest` | 1.000–1.002 | 1.04–1.09 |
| `shared-leaves` | 1.008–**1.017** | 1.18–1.20 |
| `many-paths` | 1.004–**1.012** | 1.10–1.15 |

On 8 idle cores, before the search gained its coarse phase, the other families were at most 1.010 (`wide`, `skewed`,
`tight`, `regional` and the SyntheticUSA grid), with bounds within 1.04. At scale 10 all were within 1.024 and 1.25 of
their bound, except `shared-leaves` (**1.031** and 1.38), and the reference workload's peak memory was 0.6 GB.

### Tight packing

    python -m benchmarks.placement packing --seeds 111 112 113 114 115 116 117 118

One core. Every problem is feasible by construction: 4 to 400 clusters, 1 to 50 operators per cluster, each allowed on
2, 5 or all clusters.

| Utilization | Refused of 216 | Longest time |
|---|---|---|
| 97% | 0 | 4.2 s |
| 99.5% | 24 | 4.5 s |

Cold compilation takes 13.8 s of CPU.

### Rebalance

    taskset -c 0-1 python -m benchmarks.rebalance --seeds 105 106 107 108
    taskset -c 0-1 python -m benchmarks.rebalance --scale 10 --seeds 105 106

Steps of at most 1,000 moves, against one search that may move every operator. Each search has 1 s on 2 cores of a shared
EPYC. The domain is the root's. Rows without a utilization cover 50, 70 and 97%.

| Operators | Event | Moves, unbounded | Steps | Moves, all steps | Final loss / unbounded |
|---|---|---|---|---|---|
| 3,000 | A machine is lost, or returns | 0 | 0 | 0 | 1.000 |
| 3,000 | A domain is lost | 2,023-2,547 | 2 | 1,068-1,678 | 1.003-1.022 |
| 3,000 | It returns | 2,089-2,755 | 2-3 | 1,717-2,660 | 0.996-1.009 |
| 30,000 | A machine is lost after the deployment | 0, once 17,279 | 0-7 | 0-6,264 | 0.962-1.006 |
| 30,000 | It returns | 0, twice up to 21,668 | 0-1 | 0-819 | 0.987-1.006 |
| 30,000 | A domain is lost, 50 and 70% | 29,682-29,761 | 13-18 | 12,537-14,352 | 0.968-1.009 |
| 30,000 | It returns, 50 and 70% | 29,766-29,838 | 13-22 | 12,794-20,191 | 1.007-1.028 |
| 30,000 | A domain is lost, 97% | 21,242 | 8-14 | 6,901-12,302 | 1.038-1.043 |
| 30,000 | It returns, 97% | 29,798-29,845 | 10-18 | 10,000-17,122 | 1.029-1.042 |

The twelve families (`--families`, seed 105, scale 1) end at 0.964-1.031 in at most 5 steps.

### Repair and shedding

    python -m benchmarks.placement repair --seeds 105 106 --families [--scale 10]
    python -m benchmarks.placement repair --seeds 101
    python -m benchmarks.placement repair --seeds 101 --scale 10 --families regional deep-chains shared-leaves

On 2 cores, each of the five power domains fails in turn. The targets are 100 ms, and 1 s at scale 10.

| Workload | Worst repair (ms) | At scale 10 (ms) | Least value kept | Least live capacity in use when shedding |
|---|---|---|---|---|
| Reference, 70% utilization | 16 | 178 | 100% | no shedding |
| Reference, 80% | 19 | 276 | 99.7% | 99.9% |
| Reference, 97% | 24 | 385 | 93.2% | 99.8% |
| Unrestricted families | 23 | 272 | 93.5% | 99.9% |
| `regional` | 34 | 284 | 90.1% | 77.4% (restricted) |

Without shedding, the survivors moved were at most 2.6% of the reference's operators, and 7.7% in the families. At 70%, the
moved leaves of one consumer went to at most 1.24 clusters on average.

### Outside solvers

    python -m benchmarks.placement peers --seeds 101 102 103

Both minimize the first-order loss, on the same 8 cores, and start from our `greedy` placement. Model construction is not
counted, and both overran their limits by 1 to 4 s. Neither was tuned beyond a few settings.

| Solver | Seed 101 | Seed 102 | Seed 103 |
|---|---|---|---|
| `auto` without its coarse phase, 1 s | 1.174 | 1.222 | 1.314 |
| `greedy`, their start | 1.261 | 1.320 | 1.385 |
| CP-SAT, 1 s | no solution | no solution | no solution |
| CP-SAT, 20 s | 1.261 | 1.320 | 1.385 |
| Meta's Rebalancer, 1 s | 1.260 | 1.319 | 1.385 |
| Meta's Rebalancer, 20 s | 1.246 | 1.305 | 1.376 |

From `spread` (6.493, seed 101, `--peer-start spread`), 20 s gave 3.864 with CP-SAT and 2.977 with Rebalancer.

### `tree` against `exact`

    python -m benchmarks.placement_tree --count 4000

On 3,991 feasible random trees of 5 to 16 operators, all solved to proven optimality, neither guarantee was violated.
At equal capacity, where no guarantee applies, `tree` / optimum had a median of 1.000 and a worst case of 2.88.

### Placement, replication and repair on a running cluster

`python -m benchmarks.placement_effect --generator GENERATOR`, 60 workers. Every row has the same capacity and loses the same 24 sets
of clusters, drawn from the inventory's probabilities, for 3.2 s each. Repair off ran once, on a shared VM. Repair on ran three
times with `--processes 6`, once with heavy CPU steal.

| Placement | Standby budget | Expected loss | Mean (worst) LCS, repair off | With repair, two runs | With repair and CPU steal |
|---|---|---|---|---|---|
| `spread` | 0 | 8.17 | 0.804 (4.000) | 0 | 0.218 (2.000) |
| `spread` | 20% | | 0.145 (0.926) | 0 | 0.286 (3.002) |
| `auto` | 0 | 1.36 | 0.072 (0.471) | 0 | 0.003 (0.032) |
| `auto` | 20% | | 0.051 (0.331) | 0 | 0.008 (0.125) |

With repair off and no standbys, the measured coverage equalled the predicted to 5e-13 in all 48 faults.

## Promise checks

Real processes ran on 8-core VMs. Faults overlap, and some remove the placer majority. No result was wrong.

| Command (`python -m benchmarks.…`) | Size | Faults | Results checked | Longest time to a commit, from detection and from injection |
|---|---|---|---|---|
| `simulate`, 100,000 schedules | 3 to 8 workers | 358,188 | 831,971 | Under 10 s |
| `fault_campaign --jobs 3`, seeds 1 to 12 and 1000 to 1023 | 40 workers, 200,000 readings/s | 1,947 | 22,287 | 3.7 s, 7.9 s |
| `soak --seed N`, 30 minutes each for 3, 41, 42, 45, 73, 1041 and 1042 | 60 workers, 2,040,000 readings/s | 1,048 | 75,762 | 3.0 s, 3.7 s |
| `soak --seed 41 --minutes 24 --mean-interval 2` | The same | 707 | 8,862 | 1.8 s, 4.9 s |

These cases exceed 10 s from the injection:

| Case | Measured |
|---|---|
| Campaign seed 9: the majority is lost three times within 12 s, and its start-up times add up | **11.4 s** in 1 of 4 runs with `--jobs 3`, in which a placer took 3.2 s to load. Alone on 4 cores, 32 of 32 passed. |
| Campaign seed 225: the third of three placers has just started, and stalls 778 ms per loop iteration | **10.5 s** in each of two runs, without a repair |
| All five placers stall 300 ms, or 780 ms, per loop iteration | Up to **10.7 s**, or **over 22 s**. With one healthy placer, at most 6.8 s in 36 trials. |

- The soak limits each quantity's growth in its last third. A worker's descriptors are counted without the links between workers
  that the epochs require. With those links, seeds 73 and 1042 would fail.
- **The soak exits 1 for seed 1042**: one etcd member peaked at 73.0 MB, against a limit of 72.2 MB. etcd's median rises by 2 to
  5 MB in the last third, because 30 minutes do not fill its Raft log. With extra writes to fill it, a member levels off near
  150 MB (peak 169 MB), and uses up to 263 MB of disk.
- A worker that first receives all five classifiers grows by 8 to 10 MB, which can also exceed the soak's limit.
- On VMs with two virtual CPUs, the test `full_size_solve` passed **44 of 45** runs, with at most 0.78 s from detection to commit.

## Placer restarts

`python -m benchmarks.placer_restarts --workers-per-cluster 20 --rounds 1 --seed N`, seeds 11 to 13: a cluster crashes together with
some of the five placers. There are 1,200 workers and no load. The time runs from the placers' last restart to the repair's commit.

| Placers that crash | That restart | Seconds |
|---|---|---|
| 5 | 5 | 3.0 (3.0) |
| 5 | 3 | 3.8 (3.8) |
| 3 | 3 | 3.2 (3.2) |
| 3 | 1 | 3.6 (3.7) |
| 3 | 1, twice | 3.5 (3.7) |

## Saturation

`python -m benchmarks.saturation --scales 25 40 60 --seed N`, seeds 301 to 303: ten workers are suddenly confined to one core.
They saturate at about 50 million readings/s. Every result was exact.

| Million readings/s | 51 | 81 | 122 |
|---|---|---|---|
| Coverage after the first 10 s | 98.2% (96.2%) | 82.1% (81.1%) | 63.5% (58.8%) |
| Worst window in that time | 91% | 78% | 22% |
| Windows on time in that time, of 36 | 36 | 36 | 36 |
| Windows on time in the first 10 s, of 30 | 30 | **26** | **26** |

## Slack for replay

`python -m benchmarks.replay_slack`, three seeds on 10 cores of a shared VM: a survivor's CPU time in the second after the loss of the
root's domain, divided by its steady CPU time afterwards. These workers used at most 7% of a core.

| Options | Median of the busier half | Worst worker |
|---|---|---|
| Default: 60 workers | 1.30 | 1.75 |
| `--workers 10 --scale 4` | 1.56 | 1.94 |

By extrapolation, declare a capacity at which a full worker uses at most half a core.

## Gateway

† Release 0.1.0.

`python -m benchmarks.ingest --seed 7 --duration 20`: one gateway process that also archives every output, 12 workers, loopback without TLS, on a shared
32-core AMD EPYC VM (load average 23 to 61). Every window was complete, on time and exact. Kafka is librdkafka's mock cluster.

| Input | Readings per message | Readings/s | Gateway cores | Result latency, median / worst (ms) |
|---|---|---|---|---|
| HTTP, Arrow with a dictionary | up to 50,000 | 2,040,000 | 0.40 | 163 / 239 |
| HTTP, Arrow with strings | up to 50,000 | 2,040,000 | 0.42 | 133 / 205 |
| HTTP, Arrow | 10 | 5,100 | 0.32 | 43 / 61 |
| HTTP, JSON lines | up to 10,000 | 510,000 | 0.54 | 89 / 141 |
| HTTP, JSON lines | 1 | 1,040 | 0.37 | 46 / 74 |
| Kafka, Arrow | up to 25,000 | 2,040,000 | 0.43 | 146 / 190 |
| Kafka, JSON lines | 1,000 | 408,000 | 0.42 | 90 / 114 |
| Kafka, JSON lines | 1 | 20,400 | 0.17 | 50 / 65 |
| C37.118.2, 80 concentrators | 500 | 2,000,000 | 0.70 | 262 / 792 |
| C37.118.2, 500 PMUs | 1 | 25,000 | 0.51 | 127 / 160 |

In a run during which the load average rose to 242, three of the ten cases lost 7 to 16 of 20 windows.

One process saturates just below 4 million readings/s, and then suspends whole HTTP clients. Mean coverage in
`python -m benchmarks.ingest http-arrow --duration 10 --senders 12 --rate R`, seeds 1 to 3, alternating, at load average 63 to 93:

| Readings/s | Without suspension | With suspension (every window on time and exact) |
|---|---|---|
| 4,000,000 | 4 to 17% | 46 to 54% |
| 6,000,000 | 0% | 25 to 33% |

Senders that ignore `Retry-After` (`--max-retry-delay 0.1`, two seeds) reduce the last figure to 8 to 9%.

`python -m benchmarks.redundant_gateways --seed 2` (60 workers, 5 placers, 2 million readings/s) crashes, pauses and partitions one of two gateways together with
the root's power domain, at five phases. LCS was 0 in 15 of 15 faults at load average 53. At load average 135 it was 0 in 13 of 15, and the worst was 12.4. No result was wrong.

## Planned changes

† Release 0.1.0.

`python -m benchmarks.maintenance --workers-per-cluster 1 --generator GENERATOR`: reference workload, seeds 1 to 3, 2.04
million readings/s, 60 workers and 5 placers on one shared 32-core AMD EPYC machine (load average 40 to 140). No
violations. The row for added sources is from a separate run of `update-sources`.

| Change | LCS, worst seed | Worst result latency |
|---|---|---|
| Drain and undrain a machine, a cluster and the root's power domain | 0 | 189 ms |
| `inventory apply`: remove the root's cluster, and add it again | 0 | 256 ms |
| Pipeline update that shuffles the sources' values | 0 | 767 ms |
| Three updates that remove and add 1% of the sources | 0 for the other sources; 0.021 for the added ones, in windows that began before the update | 916 ms |
| Rolling restart of every placer | 0 | 274 ms |
| Rolling restart of every worker | 0 | 372 ms |

`ridethrough configure` for 1,201 hosts, one run each on that machine: 2.7 s at first, 1.4 s unchanged, and 4.7 s for
`--rotate switch`, which issues every certificate again.

## Store

Five etcd 3.4.23 members with mutual TLS and default settings, on one shared 32-core AMD EPYC machine (4 of its cores).
12 KB commits; 30 faults per row. `python -m benchmarks.store_failover [--round-trip-ms N --faults pause]`.

| Measure | Median | Worst |
|---|---|---|
| Commit of 1 / 12 / 60 KB | 3.8 / 4.9 / 9.0 ms | 15 / 10 / 17 ms |
| Next commit after the Raft leader is killed | 119 ms | 211 ms |
| Next commit after it is paused | 115 ms | 155 ms |
| The same with 20 ms round trips † | 239 ms | 441 ms |
| The same with 60 ms round trips † | 566 ms | 702 ms |

Idle, the five members use 0.30 cores and 180 MB in all.

`python -m benchmarks.store_faults --seed N` (seeds 21 to 23): 1,051 crashes and pauses of members, with empty, copied and
rolled-back disks, lost none of 5,982 acknowledged writes. After the last restart of a round, the first commit took at most 1.4 s.

`python -m benchmarks.deployment_stall` (30,000 operators, 3 placers on 4 shared cores, three runs): a placer's event loop
stalls for at most 65 to 72 ms on a deployment, and 87 to 209 ms on an update.

## Dashboard and metrics

† Release 0.1.0.

`python -m benchmarks.dashboard --scale 1` and `--scale 10`: one placer, one worker per cluster, 2 readings/s per source,
20 s per phase. One run each on a 32-core VM, with a load average of 30 to 50 (scale 1) and 60 to 200 (scale 10).
"Viewed" is Chromium, a second poller and one scrape per second. Ranges are the medians before and
during a power domain's outage.

| Measure | 3,000 operators, 40,000 sources, 60 clusters | 30,000, 400,000, 600 |
|---|---|---|
| Page load | 0.6 s | 1.4 s |
| Script time of one page update | 13 to 19 ms | 29 to 33 ms |
| `/v1/overview` | 2 to 3 ms | 5 to 7 ms |
| `/v1/coverage` | 3 to 7 ms | 12 to 19 ms |
| `/metrics` | 6 to 7 ms | 21 to 35 ms |
| 20 what-if rows during the outage | 0.14 s | 3.8 s |
| Monitor process, share of a core | 0.5 to 1.5% | 3.6 to 5.7% |
| Sidecars' memory (PSS), before the first what-if table | 86 MiB | 141 MiB |
| Placer's share of a core: not viewed, viewed | 9.5%, 10.7% | Host overloaded |
| Placer's timers over 5 ms late, of about 400: not viewed, viewed | 3, 7 (none over 25 ms) | Host overloaded |
| Root worker's share of a core: without, with five more subscribers | 2.6%, 2.9% | Host overloaded |
| Coverage-seconds lost while viewed, without a fault | 0 | Host overloaded |

## Commands

† Release 0.1.0.

`python -m benchmarks.cluster_commands`, at 1,200 workers under load: `--help` takes 0.25 (0.30) s, `status` 0.42 (0.49) s
and `deploy --dry-run` 1.0 (1.2) s. On a shared VM `status` took **0.55** s. The target for the first two is 0.5 s.

`python benchmarks/file_commands.py --seed 5`, on a 32-core AMD EPYC with a load average of about 175 from other work.
Wall seconds of the whole command, including start-up: median (maximum) of three runs.

| Command | 400 substations | 40,000 | 400,000 |
|---|---|---|---|
| `validate`, JSON | 0.72 (0.76) | 1.10 (1.18) | 3.0 (3.0) |
| `validate`, YAML | 0.74 (0.78) | 1.51 (1.87) | 7.8 (8.0) |
| `build-pipeline`, with cost measurement | 1.60 (1.67) | 2.06 (2.40) | 12.8 (16.3) |
| `estimate-probabilities`, one outage for every four substations | 0.90 (1.24) | 1.36 (1.68) | 5.7 (6.8) |

On five operator sizes that it was not fitted to, the cost model predicted 0.58 to 1.03 times the measured CPU time.

## Testbed

† Release 0.1.0.

`python benchmarks/testbed_startup.py`: 1,200 workers and 5 placers, solver already compiled. Three runs on a 32-core VM
with an unrelated load average above 100.

| Measure | Range |
|---|---|
| From start until ready | 12 to 20 s |
| Stop | 1.6 to 2.8 s |
| Memory of an idle worker (PSS) | 6.2 MiB |
| Crash or pause of a power domain, first to last of 241 processes | 3 to 8 ms |
| Partition of a power domain | 0.6 to 1.3 ms |
