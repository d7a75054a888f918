# Where the main job's time goes

`python -m benchmarks.main_job WORKLOAD` prints these tables. Every result of every run was checked. Times are in ms after a window's end, as medians over
the windows before the first fault. The limit counts one-way trips at the measured round trip, and the array prototype's 4 ms of CPU time.

## How the trace works

The testbed's links record the first and last frame of each kind and window, so the production cores have no hook. The alternative, log calls in the cores,
would have named the phases more exactly, but would have needed a hook in each rewritten core. The price: a frame on an alternate route is not seen, and "a worker
with only leaves" is one that received no record.

The VMs' clocks differ by up to 60 ms, which had blurred the baseline's phases. Each host now measures its offset by UDP, and all times are on the median
producer's clock. A producer whose clock is behind that median still seals late: 12 ms of the 17 in the first row of run 2.

The load generator sends a window's last readings up to 10 ms before its end, never before their timestamps, and the watermark at the end. Both sides of the
comparison below use that generator. The baseline of 5ea35c4 sent both at the end.

## Before and after the array data plane, on one idle machine

Fast workload, 1,200 workers, 8 producers, TLS, 32 cores. Three alternating runs of 12 s; the medians of the three. "Before" is 88dc907.

| Phase | Before: half, 90%, last | At the switch (d409cd1) | Limit |
|---|---|---|---|
| Producers have sent their rows | 148, 224, 248 | 7.0, 9.5, 10.4 | 1 |
| Workers have their rows | 192, 281, 677 | 19, 32, 43 | 1 |
| Workers with only leaves have sent | 175, 229, 322 | 19, 33, 43 | 2 |
| The other workers have sent | 219, 296, 574 | 34, 43, 64 | 3 |
| The subscriber has the result | Under 1% on time | 54 | 4 |
| Workers' cores; waiting for a core | 26; 568 | 15; 93 | 8 is the target |

The machine was 63% busy, and the 1,200 workers wake together, so the time is the wait for a core. The last leaf was a different worker in nearly every window.
The first 2 to 10 windows were lost while the producers claimed their sources and opened 830 links each.

## Run 1 on separate machines: a collapse in the root's cluster

**Question.** On 32 cores the workers wait for 80 to 100 cores, and loopback has no delay. So that run cannot say whether a window meets 88 ms with round trips of
20 ms, whether stolen CPU time causes evictions, or what a power domain's loss costs. The workers needed 15 cores in all, so this run took 2 cores for each
cluster, half of the baseline's: 70 VMs, 150 cores, 17 core-hours.

| Phase, d409cd1 | Half | 90% | Last | Limit |
|---|---|---|---|---|
| Producers have sent their rows | 7 | 33 | 38 | 1 |
| Workers with only leaves have sent | 26 | 60 | 170 | 12 |
| The other workers have sent | 52 | 129 | 312 | 33 |
| The subscriber has the result | 221 | | | 44 |

**Coverage was 48% without a fault, and mostly under 10% after one.** No window was complete. The median VM lost 8% of its CPU time to other tenants, and the worst 65%.

My first guess was those slow VMs. But they held a few percent of the leaves. The frame counts showed the cause: inputs were spread over 150 ms, each inner worker
flushed 20 ms after any change, and each level multiplied the flushes of the one below. The root's cluster holds the whole upper tree and the classifiers. Its workers received
25 to 62 frames in a window and sent 9 to 29, each with up to 220 KB of source means, and waited for 21 cores. Lateness created work. One machine had not shown it,
because there all inputs are late together.

Two changes followed, in [the array data plane](array-data-plane.md): flushes in waves at fixed times, and a ten times cheaper compression of source means.

## Run 2: the fast workload holds

**Question.** Have the waves removed the collapse, and do the wide workload and 40 ms round trips with 1% packet loss hold? One machine cannot answer: its kernel
cannot delay packets. This run had the baseline's 4 cores for each cluster, so it does not separate the fixes' gain from that of the cores. 70 VMs, 268 cores, 41 core-hours.

| Phase, 8e727e2 | Fast: half, 90%, last | Wide | Limit | Fast, 40 ms and 1% loss | Limit |
|---|---|---|---|---|---|
| Producers have sent their rows | 6, 16, 17 | 11, 25, 28 | 1 | 7, 22, 23 | 1 |
| Workers have their rows | 21, 34, 53 | 24, 39, 61 | 11 | 32, 49, 186 | 21 |
| Workers with only leaves have sent | 21, 34, 52 | 24, 39, 61 | 12 | 32, 50, 163 | 22 |
| The other workers have sent, classifiers too | 36, 59, 102 | 41, 67, 217 | 33 | 55, 119, 241 | 64 |
| The subscriber has the result; slowest 1% | 100; 180 | 115; 228 | 44 | 228; 258 | 86 |
| On-time coverage | 100% of 398 windows | 99.67% of 250 | | 95.4% of 300 | |
| Workers' cores; waiting for a core | 15.2; 11.6 | 17.1; 15.7 | | 19.2; 21.4 | |

The median host was 13% busy and waited for no disk. A fifth of the workers' time was in the kernel. The last leaves were on VMs that lost 30 to 46% of their CPU time.

Of the fast workload's 100 ms, 40 are the network. About 12 are the slowest producer's clock, and 19 the tail from 90% of the leaves to the last. The root's cluster had its
last outside input at about 65 and the root sent at 87: the upper tree was spread over 15 workers, and each level cost 7 ms on those 4 cores.

| The root's power domain, ms after the fault: half, 90%, last | Crash | Pause | Partition | Limit |
|---|---|---|---|---|
| Placers agree | 57 | 248 | 201 | 39 |
| Placers send the epoch | 294 | 318 | 263 | 59 |
| Workers have activated it | 326, 387, 756 | 339, 381, 422 | 285, 318, 468 | 69 |
| The subscriber has a full result | 968 | 484 | 509 | 112 |
| LCS, until the next fault | 0.36 | 0.38 | 0.38, of which 0.13 is the rebalance | |

The wide workload's classifiers had 66 to 82% on time, and the checker reported W131 for them: one alert on a deviation of 0.81 sigma, and 85% of the steps found.
That was [the checker's error](bugs/W131-checker-ignores-source-metrics.md).

## Run 3: through gateways

**Question.** HTTP's forwarding and backup add round trips before a window can seal, and loopback hides them. Does the fast workload hold through gateways at full size, and does the
reference workload still lose nothing?

70 VMs as in run 2, at 2980336; 37 core-hours.

| Phase | Reference, producers: half, 90%, last | Fast, HTTP | Fast, C37.118 |
|---|---|---|---|
| Producers or gateways have sent their rows | 8, 10, 10 | 60, 70, 72 | 143, 207, 223 |
| Workers with only leaves have sent | 22, 27, 50 | 75, 90, 101 | 187, 216, 255 |
| The subscriber has the result | 142; 182 at 5ea35c4 | None | 224 |
| Frames per window | 2,369 | 2,425 | 9,963 |
| Workers' cores | 6.2; 13.7 at 5ea35c4 | 11.3 | 40.3 |
| Outcome | LCS 0 in 3 of 3 faults | **No reading was confirmed** | **19% coverage, and 80 epochs** |

Both gateway inputs had worked at 100/250 ms on one machine, with 60 workers.

- **HTTP.** A post takes three round trips: to a gateway, to the shard's first owner, and to its second. The testbed's sender retried after 50 ms, and waited for each post before the next.
  So it fell 250 ms behind and stayed there.
- **C37.118.** Devices seal by event time, in many small groups. Each group sent a frame to each of its workers, which saturated the gateways. Then one on a slow VM
  flapped, and each time its peers were reported as cut off.

## Run 4: after those fixes

**Question.** Do the gateways now hold at full size, does a rebalance cost a window, and how soon is a repair sent? Each depends on real round trips.

70 VMs as in run 2, with another seed, at 8438d5a merged with the rebalance's preparation; 38 core-hours. The median VM lost no CPU time this time, and the worst 48%, so
part of the gain over run 2 is the machines'.

| Phase | Producers: half, 90%, last | C37.118 | Limit |
|---|---|---|---|
| Producers or gateways have sent their rows | 6, 13, 14 | 126, 201, 219 | 1 |
| Workers have their rows | 21, 28, 33 | 207, 240, 260 | 11 |
| Workers with only leaves have sent | 21, 28, 33 | 169, 207, 247 | 12 |
| The other workers have sent, classifiers too | 31, 42, 78 | 189, 230, 264 | 33 |
| The subscriber has the result; slowest 1% | **75; 110** | 225; 273 | 44 |
| On-time coverage before the fault | 100% of 298 windows | **37%** | |
| Frames per window | 2,472 | 10,717 | |
| Workers' cores; waiting for a core | 12.5; 5.9 | 36; 39 | |

| The root's power domain, producers: half, 90%, last | Crash | Pause | Limit |
|---|---|---|---|
| Placers agree | 49 | 220 | 40 |
| Placers send the epoch | 200 | 354 | 60 |
| Workers have activated it | 227, 245, 494 | 379, 398, 518 | 70 |
| The subscriber has a full result | 514 | 576 | 114 |
| LCS, until the next fault | 0.195 | 0.066 | |

Two rebalances cost 0.001 and 0. The pause came 0.7 s after the first of them.

**C37.118 still collapses.** All five gateways ran at 0.94 to 0.98 cores. Holding the sealed rows had given one send per window with 480 workers, but each gateway's shards
have sources in every leaf, so it sends at least 835 frames per window, where a producer sends 120. Once it is late, its holds expire and it sends more. The next step is to give
a gateway shards whose sources share workers.

**HTTP still confirmed no reading,** with gateways at 0.4 cores. The testbed's sender starts a window only after the previous one's replies, and gives a request up at the deadline.
Every window ended that way, from the first on. Probably a cancelled request closes its connection, so the next needs five round trips in the 100 ms that remain. That was not
confirmed, and so it is unknown whether the gateways could meet this deadline. A test needs delayed links on one machine, which the testbed lacks.

## The reference workload, against the previous data plane

`ride_through domain --seeds 843`, 1,200 workers on an idle 32-core VM, three alternating runs. All 18 faults had LCS 0.

| | 88dc907 | aa3ccc9 |
|---|---|---|
| Median latency, ms | 83 to 101 | 41 to 45 |
| Workers' cores; placers' cores | 4.7 to 9.7; 1.4 to 2.4 | 3.8; 0.7 |
| Recovery from a crash, s | 0.40 to 0.47 | 0.42 to 0.45 |
| From a pause | 0.32 to 0.37 | 0.38 to 0.39 |

Recovery did not improve, and a pause's is slower. The older commit's load generator sends its last readings at the window's end, which adds to its latency.

## Run 5: the standby epoch

**Question.** Does the standby epoch keep 90% through the loss of the root's power domain, from producers and through gateways, and what does it cost without a fault?
With delayed links, 32 cores carry the gateways at 480 workers. But a fault's reconnections and a domain's restart saturate them, so the losses there are the host's.

70 VMs as in run 2, four producers, 44 core-hours. Faults were 12 s apart.

| Phase, first working standby epoch | With it: half, 90%, last | Without | Limit |
|---|---|---|---|
| Producers have sent their rows | 13, 19, 21 | 15, 31, 36 | 1 |
| Workers with only leaves have sent | 29, 36, 43 | 31, 58, 75 | 12 |
| The other workers have sent, classifiers too | 42, 51, 87 | 47, 74, 106 | 33 |
| The subscriber has the result; slowest 1% | 84; 151 | 110; 208 | 44 |
| Frames per window | 4,434 | 2,407 | |
| Workers' cores; waiting for a core | 18.9; 6.4 | 13.3; 4.9 | |
| LCS of a crash; a pause; a partition | 0.18; 0.16; 0.30 | 0.29; 0.30 | |
| Lowest window | 14%; 29%; 14% | 0; 0 | |

In the run without it, two load VMs lost a quarter of their CPU time, which explains its latency and cost it another 0.68 LCS. They cost the other run 0.12.

**The repair destroyed what the standby epoch had saved.** The worst windows were those that were open when the repair arrived. The new commit recomputed them, with 6,700 further frames and the
handshakes of 956 to 1,664 moves, which saturated the surviving root's VM, and the previous commit's last flushes missed their waves. Also, 8 s after a domain's return the protection was not back, so the second and third faults began at 64%.

Both gateway inputs collapsed, for the reasons in [gateways at real round trips](gateway-fan-out.md). With C37.118, two of the five gateways shared their VM with a root, were evicted in turn, and so overloaded the other three.
The checker also reported two alerts on deviations below one sigma in that run.

## Run 6: after those fixes

**Question.** Do the surviving epoch's windows now pass the repair, and do ten gateways hold? Both failures had come from one saturated VM, which a single machine cannot show.

70 VMs as in run 2, seed 2, 39 core-hours. Faults were 15 s apart.

| Phase, 2f6cd64 | 8 producers: half, 90%, last | C37.118 | HTTP | Limit |
|---|---|---|---|---|
| Producers or gateways have sent their rows | 8, 10, 11 | 45, 80, 109 | 191, 236, 248 | 1 |
| Workers with only leaves have sent | 22, 28, 49 | 60, 82, 100 | 126, 223, 254 | 12 |
| The other workers have sent, classifiers too | 36, 53, 94 | 77, 101, 152 | 152, 237, 259 | 33 |
| The subscriber has the result; slowest 1% | 88; 143 | 135; 216 | 226; 229 | 44 |
| On-time coverage before the first fault | 100% | 99.94% | Under 25% | |
| Workers' cores; gateways' cores | 20.5 | 31.0; 7.1 | 26.2; 6.4 | |
| LCS of a crash; a pause; a partition | 0.10; 0.68; 0.25 | 6.6; 4.4; 3.7 | | |

From producers, the windows before the repair had 92%, as planned, and **those after it 10 to 75%.** A root's VM runs the whole upper tree and the classifiers, and is 55% busy at rest.
The repair opened about 1,100 links for a new standby tree. That blocked the VM for about 200 ms, and its backlog took 600 ms to drain. So [the repair now starts few copies](standby-epoch.md).
A preparation that started 1,000 copies cost 0.18 of the pause's 0.68.

C37.118 held until the first fault, but its gateways took 0.53 to 0.94 cores, so the loss of two saturated the others.

## Run 7: a smaller repair

**Question.** Does the smaller repair keep every window at 90%, do the cheaper gateways ride through a fault, and are the wide workload's classifiers now on time?

70 VMs as in run 2, seed 2, 44 core-hours. Faults were 20 s apart. No run had a violation.

| Phase, b7aa98e | 8 producers: half, 90%, last | Wide | C37.118 | HTTP | Limit |
|---|---|---|---|---|---|
| Producers or gateways have sent their rows | 6, 10, 11 | 11, 15, 16 | 44, 74, 105 | 139, 188, 208 | 1 |
| Workers with only leaves have sent | 19, 26, 37 | 23, 30, 53 | 54, 72, 96 | 117, 191, 233 | 12 |
| The other workers have sent, classifiers too | 32, 43, 80 | 38, 57, 110 | 70, 97, 153 | 138, 213, 253 | 33 |
| The subscriber has the result; slowest 1% | **79; 100** | 94; 233 | 136; 234 | 235; 238 | 44 |
| On-time coverage before the first fault | 100% | 99.99% | 99.86% | 81% | |
| Workers' cores; waiting for a core | 17.3; 8.1 | 22.4; 11.3 | 36.0; 44.2 | 26.0; 21.4 | |
| Gateways' cores, of ten | | | 6.1 | 5.9 | |
| LCS of a crash; a pause | 0.021; 0.17 | | 0.69; 1.22 | 7.6; 8.8 | |

| The root's power domain, producers: half, 90%, last | Crash | Pause | Partition | Limit |
|---|---|---|---|---|
| Placers agree | 40 | 185 | 141 | 40 |
| Placers send the epoch | 202 | 241 | 217 | 61 |
| Workers have activated it | 234, 255, 329 | 267, 297, 441 | 242, 261, 415 | 71 |
| The subscriber has a full result | 439 | 728 | 532 | 115 |
| Lowest window; LCS | 89.7%; 0.021 | 38%; 0.172 | 87.4%; 0.026 | |

No window was missing. The pause met an unprotected pipeline: a slow cluster's evacuation and return had postponed the rebalance after the crash. The median host was 12% busy, and the
last leaves were on VMs that lost a fifth of their CPU time. This run had the smaller repair, and workers that agree on the round trip; their gains were separated only on one machine, in
[the standby epoch](standby-epoch.md) and [its data plane](standby-data-plane.md).

## What stands in the way

| Gap | Measurement |
|---|---|
| Workers take 12.5 to 13.3 cores without a standby epoch, not 8 | A wake-up that sends costs about 280 µs with cold caches, and a window has 2,400 frames. Workers are already filled to their declared capacity. |
| 79 ms against the limit of 44 | 10 ms are the slowest producer's clock and seal. From the last leaf to the subscriber there are three one-way trips, and 12 ms in the root's cluster. |
| LCS 0.021 and 0.026, not 0.02 | Each window before the repair costs 0.008, and the workers have it after 234 to 267 ms. After a crash, 160 ms pass between the first cluster's failure and the epoch. |
| A fault soon after another | The small repair leaves a worst case of 7 to 37% until a rebalance, 6 to 12 s after the last change. Restoring it at once saturated the root's VM. |
| Gateways | Replicas double the row frames, to 7,500 frames per window, and a gateway takes 0.6 cores before it takes over any shard. See [gateways at real round trips](gateway-fan-out.md). |

## Run 8: the final source

**Question.** With protection restored in steps and the changes to both gateway inputs, does the fast workload ride through every kind of fault at five phases? What do the
conditions cost that never ran at full size: no placers, stalls, a second domain, and 40 ms with packet loss? One machine carries only 480 workers with delayed links, and a
fault saturates it.

80 VMs at ddfeb76, seed 2, 140 core-hours: 60 for the clusters, 10 for gateways, 5 for placers, 4 for the load and a subscriber. Each domain's two most reliable clusters had 8 cores
instead of 4, because the root's VM had saturated in every earlier run. So the figures differ from run 7 in hardware too. None of 61,746 results had a violation.

| Phase: half, 90%, last | 8 producers | No standby epoch | C37.118 | HTTP to two gateways | Forwarded HTTP | Limit |
|---|---|---|---|---|---|---|
| Producers or gateways have sent their rows | 8, 20, 22 | 6, 25, 26 | 39, 48, 52 | 45, 61, 66 | 123, 152, 169 | 1 |
| Workers with only leaves have sent | 24, 35, 48 | 23, 40, 47 | 55, 67, 90 | 57, 69, 89 | 115, 166, 191 | 12 |
| The other workers have sent, classifiers too | 38, 53, 84 | 29, 53, 82 | 69, 91, 153 | 70, 94, 139 | 130, 183, 242 | 33 |
| The subscriber has the result; slowest 1% | 81; 147 | 85; 122 | 121; 181 | 129; 218 | 224; 225 | 44 |
| Frames per window | 4,470 | 2,405 | 7,212 | 5,614 | 5,734 | |
| Workers' cores; waiting for a core | 18.6; 5.2 | 12.0; 3.4 | 27.3; 11.0 | 23.1; 7.5 | 26.9; 11.8 | |
| Gateways' cores | | | 4.7 | 3.9 | 5.5 | |
| The median host is busy; most CPU time lost | 13%; 18% | 9%; 25% | 20%; 48% | 17%; 35% | 16%; 49% | |

No host waited for its disk. The last leaves were mostly on hosts that lost 10 to 49% of their CPU time.

| The root's power domain, producers: half, 90%, last | First crash | First pause | First partition | Limit |
|---|---|---|---|---|
| Placers agree | 32 | 171 | 179 | 40 |
| Placers send the epoch | 171 | 229 | 341 | 59 |
| Workers have activated it | 200, 222, 328 | 259, 274, 313 | 376, 401, 452 | 69 |
| The subscriber has a full result | 422 | 421 | 965 | 113 |

Fifteen faults followed each other every 18 s, in the order of this table's columns and then its rows. Each cell has the LCS until the next fault, and the lowest window.

| Phase of the window | Crash | Pause | Partition |
|---|---|---|---|
| 0.05 | 0.023; 93% | 0.037; 88% | 0.089; 65% |
| 0.25 | 0.060; 76% | 0.073; 82% | 0.173; 75% |
| 0.5 | 0.102; 79% | 0.100; 70% | 0.202; 2% |
| 0.75 | 0.053; 90% | 0.135; 42% | 0.082; 80% |
| 0.95 | 0.076; 81% | 0.520; 32% | 0.150; 55% |

**No window was missing, but only the first fault met a fully protected pipeline.** The steps restore 80 to 89%, and the rebalance that restores 92% comes about 12 s after a return. It was committed
four times in all, each time within a second of the next fault. The worst fault came while a slow cluster was evacuated. The run had 121 epochs, most of them steps.

Each classifier lost 3.9 to 4.9 LCS in all. For the one that was traced, 82% of that was within a second of a fault, often as three windows without any result. Why its copy in the standby epoch
did not produce them was not found.

The other conditions are in [the benchmarks](../docs/benchmarks.md). Two details:

- With every placer crashed beside the root's domain, all 133 windows had 92.6%. The placers restarted after 6 s, and needed 7 s more for the repair.
- The second domain was fixed in advance, by where the offline plan puts the two roots. The crashes hit both, and one window was missing. The pauses lost nothing, so they had probably missed the roots.

### What stands in the way now

| Gap | Measurement |
|---|---|
| LCS 0.02 even for a protected fault | Three windows at 92.6% cost 0.022. The workers would need the repair within 150 ms, and have it after 200. |
| Faults in succession | Above. Larger steps saturated the root's VM. |
| Forwarded HTTP | Its rows leave 123 to 169 ms after a window's end, with gateways at 0.55 cores. See [where a request's time goes](http-latency.md). |
| 40 ms with loss | Some of 4,900 frames are lost in nearly every window, so results wait for the release time, and a repair has no slack left. |
| 12 cores, not 8 | As in run 7: 2,400 frames per window, at about 500 µs of the workers' CPU time each, heartbeats included. |

## The final source against its predecessors

`scenario` with the reference workload of seed 912, 1,200 workers and 5 placers on one 32-core VM, alternating. The root's domain is crashed, paused and partitioned. No run had a violation.
The first pair's host was contended: its CPUs waited 175 to 1,016 s per run, and in the second pair 0.5 to 118 s.

| Three runs each | c8742e7 | ddfeb76 | 5ea35c4 | 2eb7f53 |
|---|---|---|---|---|
| Cores of the whole machine | 10.2, 8.6, 8.9 | 6.1, 5.5, 4.8 | 9.3, 6.6, 8.3 | 4.6, 4.0, 4.5 |
| Anonymous memory, GB | 11.3, 11.0, 11.0 | 18.6, 18.6, 18.5 | 16.5, 16.2, 16.8 | 18.4, 18.3, 18.3 |
| Median latency, ms | 313, 153, 179 | 112, 85, 99 | 199, 111, 141 | 46, 44, 43 |
| LCS | 1.03, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Recovery from the crash, s | 1.30, 0.78, 0.82 | 0.95, 0.68, 0.87 | 0.81, 0.67, 0.81 | 0.50, 0.42, 0.43 |
| From the pause | 0.64, 0.34, 0.52 | 0.59, 0.44, 0.48 | 0.54, 0.80, 0.53 | 0.33, 0.31, 0.32 |
| From the partition | 1.33, 0.44, 0.57 | 0.52, 0.36, 0.48 | 0.67, 0.54, 0.57 | 0.33, 0.32, 0.29 |
| Epochs | 23, 12, 11 | 16, 16, 16 | 12, 12, 13 | 16, 18, 17 |

The solver's expected loss is the same as at 5ea35c4, within 0.005 points, in three alternating runs of six problems. So is the CPU time for JSON from Kafka: 0.40 to 0.42 s per million readings, against 0.38, 0.40 and 0.56.
