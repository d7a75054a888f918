# What ownership did to the main job

One idle 32-core machine, 1,200 workers, five placers, the reference workload with seed 731, and every result checked. The root's power domain is
crashed, paused and partitioned 50 ms before a window's end, and returns after 2.2 s. 5ea35c4 and the new code ran alternately, three times each:
`python -m benchmarks.main_job.ride_through domain --seeds 731 --ingest KIND`. Each cell is the range of those runs. No run had a wrong result.

The five gateways are in different power domains, so each fault takes one with it. 5ea35c4 has no such run: its testbed cannot send through gateways.

| | 5ea35c4, producers | Producers | HTTP | C37.118 | Limit |
|---|---|---|---|---|---|
| Median latency, ms | 133 to 144 | 89 to 98 | 139 to 194 | 273 to 282 | 4 |
| Highest latency, ms | 632 to 669 | 370 to 420 | 659 to 902 | 734 to 907 | |
| Crash to commit, s | 0.34 to 0.38 | 0.28 to 0.32 | 0.30 to 0.35 | 0.41 to 0.51 | 0.02 |
| Recovery from the crash, s | 0.68 to 0.72 | 0.42 to 0.47 | 0.71 to 0.91 | 0.74 to 0.78, once 4.6 | 0.054 |
| From the pause | 0.54 to 0.66 | 0.34 to 0.35 | 0.44 to 0.66 | 0.48 to 0.55 | 0.054 |
| From the partition | 0.53 to 0.57 | 0.34 to 0.37 | 0.62 to 0.72, once 1.6 | 0.77 to 0.89 | 0.054 |
| Faults with LCS 0 | 9 of 9 | 9 of 9 | 8 of 9; the other 0.78 | 8 of 9; the other 0.11 | |
| Epochs in a run | 7 | 13 | 17 to 20 | 29 to 36 | |
| Workers' cores before the first fault | not reported | 4.6 to 6.2 | 5.3 to 6.4 | 8.7 to 9.8 | |
| Gateways' cores | | | 1.2 to 1.4 | 1.5 to 1.6 | |

The limits are the array prototype's 4 ms for the whole tree, the 50 ms until the window ends, and for a crash, which needs no timeout, two of etcd's
commits and a prepared repair. There is no network delay.

## What it shows

- **Deleting the reconciliation gained a third of the recovery time and of the latency** by itself, since nothing else on that path changed. Most of the 0.2 s saved in a
  recovery was probably the subscriber's wait for producers that might exist. It is still 6 to 9 times the limit; the commit alone takes 0.16 to 0.32 s.
- **Through gateways, the margin to the deadline is thin.** Two of 18 faults lost coverage, each in the run whose sandbox waited longest for its host's CPUs or
  second longest (18 s and 10 s, against 2). Their causes were not traced.
- **C37.118 costs the workers nearly twice as much.** Both replicas send every row, and the concentrators are divided by frame rate, so each gateway
  probably reaches most leaves. Shards that follow the leaves, and rows that cost less, are the remedies; neither is built.
- **Claims add epochs,** most of all for C37.118. They move no operator, but the issue's bound of four epochs for a fault and its return is further away.

## What this table lacks

It has no phases (half, 90%, last) and no division of time into computing, sending and waiting, because the testbed cannot trace a window yet. It was not run
on separate machines: the hot path that such a run would measure is about to be replaced by the [array data plane](array-data-plane.md).
