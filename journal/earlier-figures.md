# Figures that predate the last runs

This is the page of benchmarks as it stood at 61353f0. The rows on broken links, the store, the dashboard, traffic shapes and overload were not measured again after sources had owners.

Commands are `python -m benchmarks.NAME`, from a checkout, after `uv sync --all-extras --all-groups` and with `etcd` on `PATH`.
Unless a section says otherwise, a figure is from one run on a 32-core AMD EPYC VM with 128 GiB, with default settings, 5 placers and
the reference workload at 2.04 million readings/s, and every result was checked. A *shared* VM ran other work at the same time.
On other VMs, traffic is tunnelled in user space, and processor speed differs by up to a factor of 2. **Bold** misses a target.
A figure that names no version or commit was measured at or before 641c20b, before sources had owners.

LCS is defined in the [architecture](../docs/architecture.md). *Recovery time* runs from a fault 50 ms before a window's end until
the subscriber has a full result for that window or a later one. With more than 200 workers on a host, the testbed runs them at
niceness 10, because a production placer has cores of its own.

Placer restarts have been measured only with [frame protocol 1](protocol-1-figures.md).

## The main job at full size

`main_job WORKLOAD -- --producers 8 --hosts ...` on 70 VMs: one of 4 cores for each cluster's 20 workers, 5 placers, 4 for the load and a subscriber, with TLS and round trips of 20 ms.
Their clocks differ by up to 45 ms, and some lose up to half of their CPU time. Latency counts from the window's end on the median producer's clock. Each row is one run of 0.3.0,
with 10 to 40 s before its first fault. A fault's LCS includes the domain's return. [The journal](main-job-phases.md) has the phases, and the earlier and worse runs.

| Workload | On-time coverage (99.9%) | Median; slowest 1% in ms (88; 175) | Workers' cores | LCS when the root's power domain fails (0.02) |
|---|---|---|---|---|
| `fast`: 100 ms windows, 250 ms deadline, standby epoch | 100% | 79; 100 | 17.3 | **0.021** for a crash and **0.026** for a partition; **0.17** for a pause that came before protection was restored |
| `fast --gateways 10`, C37.118 | **99.86%** | 136; 234 | 36 | **0.69** for a crash, **1.22** for a pause |
| `fast --gateways 10`, HTTP | **81%** | 235; 238 | 26 | **7.6** and **8.8**, against 0.1; the gateways fall behind |
| `wide`: 10 million readings/s, standby epoch | 99.99%, also for the classifiers | 94; 233 | 22.4 | |
| `fast --standby-epoch never` | 100% | 75; 110 | **12.5** (8) | 0.07 to 0.30 in two runs |
| The same with 40 ms round trips and 1% packet loss | **95.4%** (99%) | 228; 258 | 19.2 | |
| `reference`: 1 s windows | 100% | 142; 261 | 6.2 | 0 for a crash, a pause and a partition |

In the first row no window is missing, and the lowest have **89.7, 87.4 and 38%**, against 90%. Half of the workers have the repair 234 to 267 ms after the fault. Without a standby epoch
that takes **227 to 379** ms, against 140. The limit of the latency is 44 ms.

## The standby epoch

| Command | Result | Target |
|---|---|---|
| `plan --json` for the fast workload at 50, 70 and 85% utilization | A worst case of 98.6, 92.3 and 85.7%, in 0.95 s | 96, 91, 85% |
| 30 workers with `--round-trip-ms 20` on 4 shared cores: the root's cluster pauses for 0.3 to 0.4 s | LCS 0.010 to 0.015 | 0.02 |
| The same: a second domain 250 ms or 2 s later, at 50% utilization | LCS 0.04 to 0.12 for both | 0.4 |
| The same: the classifiers when a domain pauses | LCS up to **0.2** | 0.05 |
| `ingestion.gateway_failover`: HTTP at 50,000 readings/s; a domain crashes, pauses or is cut off | Mean LCS 0.06, **0.15** and **0.17** in nine faults each; worst **0.34** | 0.1 |

## Against Flink

`peers.flink_comparison [--fast] --workers 10 --flink-timeouts-ms 60 100` with 0.3.0 and Flink 2.3.0, alternating on an idle VM without network delay, at 50% utilization. A fifth of the workers
fails, with the root. Each cell has the median and the worst of three seeds. Of Flink's two active copies, each has half of the workers, and a fault hits only one.

| | 1 s: ridethrough | Flink | 100/250 ms: ridethrough | Flink | Flink, two copies |
|---|---|---|---|---|---|
| Cores | 0.94; 0.95 | 3.3; 3.3 | 1.9; 1.9 | 4.1; 4.5 | 3.7; 3.8 |
| Latency, ms (half of Flink's) | **11.1**; 11.7 | 7.8; 9.2 | **12.0**; 12.2 | 5.0; 5.6 | |
| Recovery from a crash, s (a fifth of Flink's at 1 s) | **0.076**; 0.083 | 0.137; 0.164 | 0.10; 0.12 | 0.14; 0.15 | 0.055 |
| From a pause (half of it) | **0.140**; 0.158 | 0.163; 0.389 | 0.47; 0.48 | 0.13; 0.15 | 0.057 |
| From a crash with the leader | **0.16**; 0.18 | 0.60; 0.61 | 0.21; 0.21 | 0.57; 0.62 | |
| From a pause with the leader | **0.38**; 0.55 | 0.59; 0.62 | 0.54; 0.57 | 0.60; 0.61 | |
| LCS of either fault (half of Flink's) | 0 | 0 | 0; **0.003** | 0 | 0 |
| The same with the leader | 0 | 0 | 0; 0.004 | 0.3; 0.4 | |

Recovery includes the 50 ms until the window ends. Sixty workers have been compared only with [frame protocol 1](protocol-1-figures.md).

## Ten times the size

`main_job tenfold` on 226 VMs: 12,000 workers on 200 of 4 cores, 20 million readings/s and 1 s windows, with TLS and no added delay. Some VMs lost two thirds of their CPU time.
[The journal](tenfold.md) has the phases and the causes.

| The root's 120 clusters | Crash | Pause | Partition | Target |
|---|---|---|---|---|
| LCS, with their return | **2.1** | **3.3** | **2.7** | 0 |
| Fault to commit, s | **0.76** | **1.66** | **1.56** | 0.3 |

Without a fault the median latency is 329 ms, and a placer takes **0.71** cores, against 0.25. On one 32-core machine with two workers in each cluster and no TLS, a fault
costs **1.1 to 6.0** LCS, against 0.02.

## The data plane on one machine

On an idle VM. The prototype is a bare array implementation of the same tree, without authentication, placers or failure detection.

| Command | Result | Target |
|---|---|---|
| `main_job fast --standby-epoch never -- --producers 8 --tls` | Median 37 ms; **10.8** worker cores; **18.0 GB**; **0.13** LCS in the first three windows, while the producers connect | 8 cores, 13 GB |
| `main_job fast --standby-epoch never --aggregates-only -- --workers-per-cluster 1`, two runs | **3.4 and 3.5** times the prototype's CPU time; 2.3 times its latency | 3 |
| `main_job 20ms --standby-epoch never --aggregates-only -- --workers-per-cluster 1 --producers 8` | 100% of 400 windows with a 100 ms deadline; median 7.7 ms | 99.9% |
| `main_job reference --faults crash pause -- --workers-per-cluster 1`, shared VM | Recovery in **108** and 135 ms | 86; 200 |
| `faults.many_subscribers`: a crash with 1,000 subscribers | LCS 0 twice in 20 processes; **up to 0.11** in 8 | 0 |
| `ingestion.producer`, medians of three: by index with 1 s; 100 ms windows | **29; 47** ns per reading | 15 |
| By name; shuffled | 49; 108 to 166 ns | |
| From a watermark to the sockets, 5,000 sources | 2.4 ms | |

When the host withheld about half of the VM's CPU time, the first row's coverage fell to **26%**, and the third covered nothing.

## Ride-through at 1,200 workers

`main_job.ride_through domain` with 0.3.0 on an idle VM. The root's power domain is crashed, paused and partitioned. No run had a violation.

| | Python producers, three runs with `--seeds 843` | `--ingest haproxy`, with one of five gateways in that domain |
|---|---|---|
| Faults with LCS 0 | 9 of 9 | **8 of 9**; 0.72 in the other, whose cause is fixed |
| Recovery from a crash; pause; partition, s | 0.42 to 0.45; 0.38 to 0.39; 0.34 to 0.38 | 0.5 to 0.8 |
| Median latency during the run, ms | 41 to 45 | |
| Cores of the workers; the placers | 3.8; 0.7 | |
| Epochs | 12 to 13 | 18 to 20 |

These runs need all 32 cores, because the kernel tears down 240 crashed workers while the survivors recover. With `--ingest c37118` and
60 workers on a shared VM, three faults had LCS 0, and recovery took 0.12 to 0.18 s.

## Broken links

`faults.broken_links host` and `faults.broken_links merge`, on 18 three-core VMs with 180 workers, TLS, 20 ms round trips, MTU 1500 and CUBIC.
Faults of 60 s follow each other after 6 to 24 s, and a heal is counted. Each figure is one run. `faults.broken_links local` uses network namespaces instead.

| Fault | LCS | Target | Epochs (at most 6) |
|---|---|---|---|
| The subscriber is cut from the root's domain | 0, **1.15, 2.39** | 0 | 2, **12, 7** |
| The producers are cut from one domain | **1.72, 0.007, 1.47** | 0 | **10**, 6, **8** |
| From three | **1.03, 0.95, 0.68** | 0 | 5, 4, **9** |
| Two domains are cut both ways; with every placer down | 0, 0, 0; 0, 0 | 0 | 3, 1, 5; 0 |
| One way | **0.66, 0.005, 0.90** | 0 | 2, 4, **8** |
| 10% loss between the producers and a domain | 0, 0, **0.55** | 0.02 | 5, 4, **14** |
| The root's domain loses 30% of its packets | **0.60, 1.30, 1.32** | 0.5 | **8, 8, 7** |
| A domain has a third of the bandwidth that it needs | 0.17, **0.75** | 0.5 | **12, 9** |
| The same for the root's domain | **2.31**, 0.09, **4.32** | 0.5 | **11**, 6, **12** |
| 1% loss at 40 ms, and the root's domain dies (300 workers) | **1.07, 1.09, 2.05** | 0.02 | **7, 7, 11** |

- In the rows with cuts and packet loss, nearly all of the loss follows a rebalance or an evacuation, after which one VM stalls for an unknown reason.
- The last row's median latency is **327 to 350 ms**, against a target of 300.
- Without faults, all processes use 5.3 to 5.4 cores, as does the previous release in alternating runs.
- A worker has a median of 40 sockets among 180 workers, and 38 among 300.
- `placement.restricted_regions`, five seeds: restricting each region's operators to it raises the expected loss by 14 to 28%.

## Classifier

`operators.classifier --inputs 60 --seed 4242` on 0.3.0 has 3,000 windows for inputs of 1 and of 15 sources. A step or a ten-window ramp is 7 standard
deviations of the ordinary change. The targets are 3 alerts in 10,000 ordinary windows, and 90% found.

| Signal | Alerts | With random outages | Steps found | Ramps found |
|---|---|---|---|---|
| White | 1.3, 0.6 | 1.5, 0.7 | 100% | 100% |
| Autocorrelated | 0.8, 0.3 | 1.0, 0.2 | 98% | 95% |
| Trending | 1.3, 1.1 | 1.3, 0.9 | 100% | 100% |
| Quantized | 1.0, 1.2 | 1.4, 1.3 | 100% | 99%, 100% |
| Cross-correlated | 0.9, 0.4 | 1.0, 1.4 | 99%, 98% | 96%, 93% |
| Slow cycle | 0.3, 2.4 | 0.2, 2.5 | 99.5%, 98% | **89.8%, 89.9%** |
| Frequency rounded to 0.1 Hz, whose steps are below that resolution | 0 | 0 | **2.2%, 1.3%** | 98%, 97% |

`operators.classifier --recording FILE` on one day of grid frequency, from `Grid_Info_DATA_2.csv` of the Grid Modernization Laboratory
Consortium's `battery_interface` repository, which was also used for tuning: **9.3** alerts in 10,000 windows, 92% of the steps and 95% of
the ramps. Rounded to 0.1 Hz, it gives no alert, and **0% and 12.5%** are found.

`operators.classifier --cost 16000 64`, four runs on shared cores: 76 to 142 ms per window and 59 MB of state. The slowest window of the warm-up
takes 0.5 to 0.7 s.

## Placement

`placement.quality SECTION --seeds ...` on 1 or 2 cores of a shared VM, with seeds that were not used for tuning.

| Section | Measure | Result | Target |
|---|---|---|---|
| `reference` | Expected loss with 1 s on three variants, one seed, 3 cores | 1.18 to 1.56%, against 6.2 to 6.5% for `spread`; 1.09 to 1.19 times the bound | |
| `workflows` | 1 s against the best with 10 s, on 27 general DAGs | At most 1.02 in 23; **worst 1.027** | 1.02 |
| | 1 s against the certified bound | At most 1.49 in 26; **1.56, and up to 1.8** on tuning seeds | 1.5 |
| | Repair, per 3,000 operators | At most 67 ms; **12 ms for only 200 operators** | 100 ms |
| `shortfall` | Probability with `target_coverage` against without | Mean 0.46 for seeds 101 to 112, and **0.51** for 201 to 212, for at most 1.146 times the loss | 0.5; 1.15 |
| | Reported against sampled probability | Within 2.1%, in at most 0.90 s | 5%; 1 s |
| `capacity` | `plan-capacity --survive 2` against its bound, also with regional restrictions, 20 problems | 1.015, in at most 0.6 s | 1.02 |
| `packing` | Feasible problems refused at 99% utilization | 0 of 720, in at most 1.9 s | None |

The solver's first compilation takes about 35 s.

## Gateway

These ran on 3 to 11 cores of a shared VM. `peers.kafka_comparison` alternates with Flink jobs that are part of the benchmark, twice. It counts
one gateway, five workers and one placer, in CPU-seconds per million readings from one topic.

| Format | ridethrough | Flink, plain | Flink, pre-aggregating | Throughput per core |
|---|---|---|---|---|
| JSON | 0.67, 0.68 | 2.20, 2.15 | 0.91, 0.82 | 3.2 and 1.3 times Flink's |
| Arrow | 0.38 | | 0.37 | 0.95 times |

| Command | Shape | Result |
|---|---|---|
| `main_job.traffic_shapes` | Mixed devices; 32 metrics; 60 s and 15 min windows. The root's domain crashes. | LCS 0. A producer takes at most 881 MiB. Long windows ran on 5 to 10 clusters. |
| `ingestion.ingest http-arrow --all-outputs --fault crash` | One gateway ingests, and archives 3,000 outputs | All on time; LCS 0 |
| `ingestion.ingest kafka-json --fault crash` | The root's domain crashes, two runs | LCS 0; **7 windows lost**, cause unknown |
| `ingestion.ingest CASE --stall 4` | A sender stalls for 4 s, which costs 4 windows at least | 4 for HTTP with Arrow and for devices; **5 to 8.5** otherwise |
| `ingestion.gateway_overload` | Share of the best value at twice; four times the saturation rate. The targets are 90 and 70%. | HTTP with JSON **57; 34%**, with Arrow **28%**; Kafka with Arrow about **31; 18%**; C37.118 about **17%** at 3.4 times |
| `ingestion.kafka_shards`, also `--utilization 0.5 --second-domain` | 0.3.0: a real broker and 5 gateways, 60 workers. A domain crashes, pauses or is partitioned, but not from the broker. | LCS 0 |
| `ingestion.gateway_domains crash pause partition` | 0.3.0, idle VM: HTTP at 50% utilization, and a second domain 10 s after the first | LCS 0 in 6 of 6 |
| `ingestion.device_takeover` | 0.3.0: a gateway takes over 19,000 single-connection devices, three runs | Covered from **3.95 s**, against 3; LCS 3.1 to 3.3 |
| `control_plane.concurrent_deployments` | 200 pipelines, 50 at a time, on an idle VM | None fails; at most 3.5 s each |

CPU time per reading of 0.3.0, against a bare receiver of the same traffic. The target is 2.5 times. HTTP ran on an idle VM.

| Input | At 2 million readings/s | At 6 to 8 million |
|---|---|---|
| HTTP with Arrow | 105 ns, **2.7** times | 78 ns, 2.1 times |
| Kafka with Arrow | 144 ns, **2.8** times | 104 ns, 2.3 times |
| C37.118 concentrators | 60 ns, 2.1 to 2.4 times | |

One gateway covers a million slow sources whole on 0.72 cores, after a warm-up of 12 s.

## Store

Five etcd 3.4.23 members on 3 cores of a shared VM.

| Command | Measure | Result |
|---|---|---|
| `control_plane.store_failover --trials 10` | Next commit after the Raft leader is paused or killed | Median 116 to 125 ms |
| | A member's rejoin after 29 MB of writes | Median 1.0 and 3.5 s in two runs; worst 11 s |
| `control_plane.store_faults --seed 31 --rounds 15` | Writes lost in 116 faults with empty, copied and rolled-back disks | 0 of 338 |
| | First acknowledgement after a round's last restart | Median 2.4 s, worst 5.6 s |
| `main_job.maintenance replace-placers --workers-per-cluster 2` | Replacing all five placers under load, on 11 cores, two seeds | LCS 0, in 43 and 53 s |

## Promise checks

These checks lack the triggers of the [known issues](../docs/known-issues.md) that give one.

- `faults.simulate` on 0.3.0, with `--standby-epoch always`, `--overlapping` or `--ownership`: about 17,000 schedules. One had a wrong result, whose cause is fixed.
- `faults.fault_campaign --fast` on 0.3.0, seeds 1001 and 1002: no violation in 135 faults and 10,752 results.
- `faults.fault_campaign`: seeds 4, 9, 225 and 302 repair within 5.6 s on 8-core VMs, two runs each. Seed 513 took 4 s in one run and **18 s** in
  another, while a bare majority of placers kept restarting. On busy cores, **seeds 302 and 303 take 10.5 and 11.9 s**.
- `faults.soak --seed 1042` **fails** on 4 cores, which it saturates. It has not run on more.

## Placers at 12,000 workers

`control_plane.reaction --seeds 1 --rest 9` on 0.3.0 and an idle VM, with emulated workers that have TLS links, stall and reconnect. Medians of three runs.

| Measure | Result | Target |
|---|---|---|
| A placer at rest, with its sidecars and etcd | **0.40 cores** | 0.25 |
| From a power domain's crash; pause, until a client has the epoch | **0.41; 0.44 s** | 0.3 |
| Until all workers have joined | 35 s | |

## Dashboard

`control_plane.dashboard --scale 1 --duration 15`: one placer and 60 workers on 10 shared cores. Medians, with 5,000 of 40,000 sources missing.

| Page load | Page update | One source | Search | Export | `/metrics` | 20 what-if rows |
|---|---|---|---|---|---|---|
| 270 ms | 15 ms | 7 ms | 10 ms | 35 ms | 6 ms | 136 ms |
