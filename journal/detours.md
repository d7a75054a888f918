# Detours

This is the history of the first design, up to 88dc907, which also has `experiments/detour_variants`. Its forwarders and envelopes remain.
[delivery.md](delivery.md) describes what replaced its acknowledgements, timeouts and budget.

## Problem

A cut or lossy link cost windows for as long as it lasted, while heartbeats flowed. A subscriber that could not reach the
root's worker lost 25 coverage-seconds (LCS) in 25 s, and two domains that could not reach each other caused 99 epochs.

## Design

- An acknowledgement request follows the data on the same link, so a direct frame needs no envelope and no signature.
- Forwarders belong to the receiver, which connects to them. If they belonged to the sender, a producer's forwarders would
  need a link to every worker. A forwarder opens no connection on another node's behalf.
- Taking the successors in one ring of clusters gave a worker up to 25 others to forward for. With a pseudorandom order for
  each cluster it is at most 12, for 10, 60 and 600 clusters.

## Comparison

`benchmarks.broken_links` with 8,000 sources, 40 workers, TLS, CUBIC, 40 ms round trips and 15 s per fault. Each column is one
run on a shared machine, with the faults in this order, so a row can inherit epochs from the previous one. Evacuation was
enabled in all three. The variants are in `experiments/detour_variants`. Cells give LCS and median latency.

| Fault | Resend after a timeout | Always two copies | Evacuation alone |
|---|---|---|---|
| None | 0, 141 ms | 0, 191 ms | 0, 158 ms |
| Traffic and CPU without a fault | 16.5 Mbit/s, 2.13 cores | 47.0, 2.61 | 16.9, 2.03 |
| 1% loss everywhere | 0, 285 ms | 0, 263 ms | 0, 345 ms |
| Subscriber cut from the root's domain | 0, 194 ms | 1.01, 263 ms | 16.0, no result |
| 10% loss between the producers and a domain | 0, 457 ms | 0, 253 ms | 1.42, 902 ms |
| Producers cut from three domains | 0.19, 302 ms | 7.81, 902 ms | 11.54, 903 ms |
| Two domains cut | 0, 220 ms | 0, 226 ms | 1.74, 904 ms |

Two copies hide loss best, but nearly triple the traffic, and a fixed second route can be cut too. Resending was chosen.
In all three variants, 1% loss made the placers evacuate healthy workers.

## What failed

To remove the 0.19, a frame took all remaining detours after its second timeout, the margin was capped at 100 ms instead of
200, and delays above 200 ms no longer raised it. That fault then cost 0.06 and 0.59 in two runs, and 0.86 with three times the
duplicate budget. Without a fault, those runs had median latencies of 380 to 710 ms and 44 to 60 Mbit/s.

The only completed run at full size (40,000 sources, 180 workers, 20 ms) had this change too. **It lost nearly every window,
also without a fault.** The machine's load average was 30 to 50 on 32 cores, and one Python process delays every packet, so
the cause is not isolated. The change was reverted. On VMs the same code lost no window without a fault, so the
machine was the cause.

## On separate machines

18 VMs with 4 cores each (AMD EPYC, up to twice as fast as each other), 180 workers, 5 placers, TLS, MTU 1500, CUBIC and the
reference workload. Packets cross user-space tunnels. Each figure is one run, unless it says otherwise.

The first run met the targets for cuts and loss, but with no margin for producers cut from three domains: that window took 787 ms at 20 ms round trips,
and lost 0.03 at 40 ms. A batch tried its forwarders one by one, and two of the four were cut. One original that beat its
copy was also enough to raise the margin to 200 ms for most of a minute.

| Change | Gain | Kept |
|---|---|---|
| A late frame takes two detours at once. The second copy may use only half of the budget | With the next change: the first window of that fault took 163 to 308 ms at four phases. At 1% loss, see below | Yes |
| The margin grows only if a tenth of the bytes are copied needlessly | At 1% loss, none by itself | Yes |
| The same, counting frames | Without a fault, 74 kB partials timed out in TCP's slow start every few windows, and cost 1.5 Mbit/s of copies | No |
| After a lost packet, frames up to 4 kB take two routes for 60 s | None, for 1.3 more cores (`two_copies_of_small_frames` approximates it) | No |
| The same for all frames, or a 12 ms margin | None | No |
| Rows compressed by byte column | 57 bytes become 37 for random doubles and 23 for the generated load, in 40 µs for 250 rows. See below | Yes |

Median latency at 1% loss and 40 ms round trips, over 25 to 39 windows. Without loss it is 155 ms. Runs with a * had epochs: from a
crash, or because state replication overloaded its lossy link until that was fixed. Differences under 30 ms are noise, and the
VMs' clocks drift apart by tens of milliseconds.

| Variant | 180 workers | 300 workers |
|---|---|---|
| Before | 303, 349* | 278* |
| Two detours only | 295 | |
| Slower margin only | 328* | |
| Both | 281*, 305, 293* | 254 |
| Both, and two routes for small frames | 326*, 308* | |
| Both, and two routes for all frames | 315* | |
| Both, and a 12 ms margin | 286* (with two routes for small frames) | 305* |
| Both, and compressed rows (60 windows, another seed) | | 250 |
| The same, with the root's domain dead | | 314*, 346* |

The wrong guess was that successive losses of small partials add up. A trace of each window's critical path showed one hop
instead: a batch of 15 to 30 kB took 190 to 280 ms. At 1% loss CUBIC's window is about 10 packets, so that is two or three round
trips, and a forwarder pays them twice. Copies cannot help with that. Compression halved the producers' traffic, from 19.5 to
9.2 Mbit/s, but its gain in latency is not shown: it ran only with 300 workers, whose batches are smaller. With a dead domain the
median still exceeds 300 ms; that case was not traced. Striping a batch over the forwarders was not built.

Lost coverage-seconds with 60 s faults, the heal included. A † marks 25 s.

| Fault | Runs | Epochs |
|---|---|---|
| Subscriber cut from the root's domain | 0, 0 | 0 |
| Producers cut from one domain; from three | 0; 0, 0 | 0 |
| Two domains cut: both ways; one way; without placers | 0; 0; 0 | 0 |
| 10% loss between the producers and a domain | 0 | 0 |
| The root's domain loses 30% of its packets | 0 | 4 |
| Another domain has a third of its bandwidth | 0.23, 0† | 5, 4 |
| The root's domain has a third of its bandwidth | 1.94, **0.93**†, 0† | 10, 5, **7** |
| 1% loss at 40 ms with 300 workers, and the root's domain dies | 0, 0.005 | 6, 6 |

The 1.94 came from evacuating one region into the rest of its narrow domain, which was then fixed. In the 0.93, the evacuation
was committed after 1.4 s, too late for one window. No detour helps there, because every route ends on the same narrow link.

## Cost without faults

Cores of all processes on 17 of those VMs, alternating with 2e1f414, over 20 s each:

| | 2e1f414 | This design |
|---|---|---|
| First series | 5.4, 5.3 | 6.2, 5.9 |
| Second series, with standbys' and the store's later changes | 5.7, 5.9 | 7.0, 7.3 |

Both versions spend most of it on 12,000 relay reports per second; data frames and acknowledgements are under 3,000. Of the second
series' 1.35 extra cores, 0.5 are in workers (half of that on the classifiers' hosts), 0.35 in placers and 0.5 in producers. The producers'
hosts had drifted ahead of fleet time, and half of their profile was a scan, every 20 ms, for timestamps that the clock had reached. It now
runs only once a window can be sealed. That change was not measured on VMs.

A worker had a median of 39 to 41 sockets and at most 120 in a fleet of 180, and 35 to 38 and at most 98 in a fleet of 300.

## Many outputs

A subscriber tested each partial against every subscription, and woke every reader after every event. It now indexes
subscriptions by operator, and wakes only a reader that has a result. That was enough for 3,000 outputs on an idle machine. On
the VMs a window took 360 to 940 ms, and after the loss of the root's domain 12 of 21 windows had late results. A profile showed why:

| Share of the subscriber's time | Change |
|---|---|
| 18 to 25% opened copies of results that it was merely slow to read | The margin toward clients is separate, and may reach 450 ms |
| 7 to 19% computed coverages, also of complete and superseded partials | Computed only when needed |
| 9 to 13% compressed the testbed's records | One compressor for each file |
| In the first window, each output marked all 40,000 sources | It expands only its own runs of sources |

Measured together, all 3,000 results of all 62 windows were on time, the first and the failover included. The last one came after
190 to 870 ms. That run also had three epochs after the fault instead of seven, from changes in the placer.

## Restricted regions

Keeping each area in its region multiplied the expected loss by 1.14, 1.14, 1.28, 1.19 and 1.22 for five seeds, with each region's
capacity scaled to its demand. The operators can no longer avoid unreliable regions or share the root's domains.

## The cost of a failover at 1,200 workers

Samples of the workers in the second after a crash showed 1.8 times the CPU time of 2e1f414. The excess was in opening connections,
in signed copies for dead receivers, and in decoding the epoch. Three runs of each version, alternating on an idle 32-core machine,
with one of the three under a sampling profiler. The groups are cumulative, and their changes were not measured apart.

| Version | Crash (s) | Pause (s) | Median latency (ms) | Cores | Memory (GB) |
|---|---|---|---|---|---|
| 2e1f414, six runs | 0.25 to 0.34 | 0.24 to 0.30 | 51 to 63 | 5.25 to 5.95 | 10.7 to 10.9 |
| Before, in an earlier series | 0.50, 0.57 | 0.33, 0.46 | 109, 114 | 6.4 to 6.8 | 13.5 |
| A | 0.56, 0.49, 0.46 | 0.45, 0.36, 0.34 | 116, 107, 87 | 7.15, 6.45, 6.46 | 13.3 |
| A and B | 0.42, 0.41, 0.41 | 0.41, 0.30, 0.30 | 90, 82, 84 | 6.59, 6.37, 6.30 | 13.2 |

- A: a fallback link gets no prepared detours. A closed link is detoured only after the time that a repair takes. The descriptor table
  is reserved again, because the log thread had brought back the stall of recovery.md.
- B: an epoch's tables are encoded as runs; the replica tables had grown it from 54 to 141 kB. The producer reuses its compressor.
  A relay asks for an acknowledgement with every second report, which can delay the detection of a one-way cut by 50 ms. A punctual
  timer takes one loop iteration, and a large frame shares a write with its acknowledgement request.

On 17 VMs with 180 workers, where relays dominate, all processes then used 5.29, 5.42 and 5.27 cores, against 5.27, 5.28 and 5.43.

Three ways to close the remaining gap were rejected. Halving the heartbeat rate would delay the detection of a paused machine by 125 ms.
Alternating a cluster's two relays would make each lost packet start probes. Filling the allocator's pools before the testbed forks
would lower only the testbed's memory. The producer still reduces a whole window when it seals it, which takes 21 ms.

## What the simulator found

| Failure | Cause | Change |
|---|---|---|
| A subscriber never got another result | It subscribed through a forwarder, and a paused worker expired that before it read the new direct link | Every subscription is renewed every 3 s |
| A cut between two domains cost every window | The third was drained, and only schedulable workers forwarded | Every running worker forwards |
| A rebalance during a cut lost part of a window at a deadline of 400 ms | Each new link needs a timeout to find its detour | The rebalance waits up to 60 s, and a first subscription is copied after the margin alone |
| A single placer shed a domain from which it was cut | That domain can receive no epoch | None. The check now expects the coverage of the operators that are not shed |

Tunnelling a worker's placer link through a forwarder would fix the last row, and was not built. Afterwards 1,001 schedules with a
lasting partial partition passed.

## A second series on separate machines

A trace at 1% loss and 40 ms showed latencies near 230 ms until a rebalance, and near 350 ms after it. Its burst had raised the workers'
margins to 170 to 200 ms, with a half-life of 30 s. The series below used a half-life of 2 s, and timely originals sustained a margin.
**That did not lower the median**, and may have added copies to an overload, so it was reverted. The series was not repeated.

Four fleets of 18 three-core VMs ran side by side, with 60 s faults in sequence and 6 to 24 s between them. No promise was violated.

| Fault | LCS at three phases | Epochs |
|---|---|---|
| Subscriber cut | 0, **1.15, 2.39** | 2, **12, 7** |
| Producers cut from one domain | **1.72, 0.007, 1.47** | **10**, 6, **8** |
| From three | **1.03, 0.95, 0.68** | 5, 4, **9** |
| Two domains cut | 0, 0, 0 | 3, 1, 5 |
| In one direction | **0.66, 0.005, 0.90** | 2, 4, **8** |
| Without placers, two runs | 0, 0 | 0 |
| 10% loss from the producers | 0, 0, **0.55** | 5, 4, **14 or more** |
| The root's domain loses 30% | **0.60, 1.30, 1.32** | **8, 8, 7** |
| A narrow domain | 0.17, **0.75** | **12, 9** |
| The root's domain is narrow | **2.31**, 0.09, **4.32** | **11**, 6, **12** |
| 1% loss at 40 ms and a crash; medians **350, 327, 349 ms** | **1.07, 1.09, 2.05** | **7, 7, 11** |

This is far worse than the first series. In the cut and loss rows nearly all of the loss follows an epoch that moves operators, mostly
a rebalance: about 1 s later, the same few clusters of each fleet answer late or time out, and are removed. They return, and the next
rebalance repeats it. The 60 s limit on postponing a rebalance put it at the start of the next fault. The cause of the stall is not
isolated. Candidates are slow VMs with one core fewer, the copies of the classifiers' states, and more copies from the shorter margin.
The last row also lost coverage at rebalances without any removal.

In six of eight such rebalances, the cluster that stalled had just received the root and all five classifiers. The guess that it then
sent their snapshots was wrong. The worst fleet's rebalance was repeated on one machine, once for each version. That cluster sent no large
state, and used 0.94 CPU-seconds in about 2 s, against 1.21 before these changes. It did not stall in either. The versions were not
compared on the same VMs.

The first series, on four-core VMs, reported LCS 0 and no epoch for every cut. Those rows are doubtful: their record lists no placer CPU
time, so the placers may not have been running, and it has a further run with 4.64 LCS, for two domains cut without placers, that was
not reported. The same rebalance stalls nothing on one machine. The two versions were not compared on equal VMs.

## Detailed rules at 5b4ba9f

The manual stated these until it was reduced to what a user can rely on.

### Acknowledgements and alternate routes

A link is ordered, so one acknowledgement confirms all earlier frames on it. A sender requests one about five times a second at most.
With windows under 200 ms it requests one a second, and each frame checks that TCP has delivered the previous ones.

After the link's median round trip plus 25 ms, the sender repeats the frames through two **forwarders**. That hides lost packets and
cut links, also one-way ones, without a placer or an epoch. `status` (`Detoured`) and the alert `LinksDetoured` name the ends of a link
that stays rerouted.

| What the sender observes | What it does |
|---|---|
| TCP has not delivered the frames | Copies them at once, and keeps the route that answers until the direct link answers |
| The receiver's host has them, but the receiver does not answer; or the link closes | Sends an empty probe through two forwarders every 0.3 s, and copies only after an answer |
| The link is moving bytes, and most of its other links wait too | Waits, because its uplink is full. A client reports no such link as late. A cut is then rerouted after 2 s. |
| The link is later than its frames' deadline | Holds further frames, and drops them at their deadline |

- Each worker has four forwarders, in clusters that share the fewest domains with it and each other. It and its clients connect
  to all four in advance, and other workers to two. A sender that reaches none of the five cannot deliver.
- Forwarded frames and their acknowledgements are signed. A forwarder can read, withhold or repeat them, but not alter them.
- Copies, probes and reports share one budget of two envelopes per second and peer. A copy that is answered first is refunded,
  and a needless one costs five times as much. So a cut is served at its full rate, while an overload gets few copies.
- On Linux 6.15 or later, a link whose writes stay under 14 kB lowers TCP's minimum retransmission timeout from 200 ms to 20. On an
  earlier kernel, a lost packet costs more of a 250 ms deadline. Other systems do not report TCP's progress, so a slow receiver looks cut.
- Between hosts, rows and raw readings above 32 KiB are compressed by byte column.

A region that is cut off entirely keeps its own result only if its operators run inside it, through `allowed`, and its aggregate
is an output. Its clusters must then hold its demand, also after a failure. On
the reference workload that raises the expected loss by 14 to 28% (`python -m benchmarks.placement.restricted_regions`, five seeds).
