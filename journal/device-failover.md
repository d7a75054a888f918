# Devices through a power domain's loss

Through 10 C37.118 gateways, the fast workload lost 0.69 and 1.22 coverage-seconds (LCS) to a crash and a pause of the root's domain, against 0.02 from producers.
Each device has two owners, so the loss of one should cost nothing.

`main_job fast --scale` gives a gateway its full-size share of the work in a smaller fleet. Counters around the gateway's sends, reads and epochs showed more than a sampling
profile, because each cause below is a burst or a mode.

## What the gateways were doing

| Cause | Evidence | Change | Gain by itself |
|---|---|---|---|
| One useful copy made a sender request an acknowledgement for every frame, for 60 s. A copy that overtook a new link's handshakes was enough. | A request and an answer for each of 2,370 frames/s, for the whole run | The mode lasts 1,200 requests, and a link that has never answered does not start it | 2,370 requests/s to 240; 0.29 to 0.25 cores, on a busy host |
| All of a burst's TLS handshakes ran in one iteration of the event loop | A starting gateway was declared failed | They run in time slices, as long as the loop's other work | Not isolated. One gateway was declared failed without a fault in the seven runs below. |
| A new link's first request timed out behind the other handshakes, and counted as a cut | A starting gateway sent up to 1,900 envelopes/s and verified 1,200, at 0.95 cores for 4 s. Five workers that the gateways reported late were evicted. | A link in its TLS handshake counts like one to a busy process, which gets no copies | Not isolated |
| A window's last frames waited up to 20 ms for the next poll | By construction | Devices that have not finished an ended window are read every 2 ms | Not isolated |

## Run 1 on separate machines

**Question.** Which windows does the fault cost, and what are the gateways doing then? On five cores, a tenth of the workload already saturates the host at each epoch,
so the losses there are the host's.

A third of the workload, 5 gateways, 30 VMs, 20 ms round trips; 4 core-hours. It had every change above but the third.

| Window, s after the crash | 0.05 | 0.15 | 0.25 | 0.35 | 0.45 | 0.55 | 0.65 | 0.75 |
|---|---|---|---|---|---|---|---|---|
| Coverage, % | 92 | 93 | 93 | 93 | 91 | **34** | **59** | 99.9 |

**The gateway's loss cost nothing.** Until the repair, the windows had what the standby epoch keeps. The repair was activated after 0.63 to 0.76 s, and the two windows that were
open then missed the surviving root's flushes. That root shared its VM with a gateway.

## Run 2 on separate machines

**Question.** Do the windows at the repair survive if a late commit skips those that have ended, and does a complementary order of the owners' sends shorten the latency?
Both depend on the root's machine and on real sends.

38 VMs and 5 gateways; 30 core-hours. Each column is one run with a crash, a pause, a crash and a pause, 20 s apart. One VM was slow enough to be evicted in every run.

| | Half of the size | With both changes | 5/12 of the size, both changes, gateways on their own hosts |
|---|---|---|---|
| Coverage before the first fault | 100% | 99.83% | 100% |
| Workers with only leaves have sent: half, 90% | 48, 55 ms | 46, 51 | 44, 48 |
| Latency: median, slowest 1% | 97, 136 ms | 106, 154 | 90, 130 |
| A gateway's cores | 0.46 | 0.43 | 0.36 |
| LCS of the four faults | 0.33, 0.14, 0.10, 0.14 | 0.26, 0.04, 0.32, 0.09 | 0.06, 0.07, 0.45, 0.09 |

In the windows of the 0.45 and the 0.32, the slow VM sent its last records 250 to 400 ms after their end.

| Option | Outcome |
|---|---|
| Each owner first serves the workers that the other serves last | 2 to 4 ms at the leaves, and nothing at the subscriber. Dropped. |
| Skip the ended windows by the activation time, not the commit's | Run 1's commit had waited 321 ms for the store. No commit here did, so it showed no gain. Dropped. |
| The schedule's round trip from each cluster's fastest link | A gateway's own burst of sends adds 10 to 18 ms to its links' minima, and so advances its reports. But a cluster's links are served together: 36 against 38 ms. Dropped. |
| The second owner sends only if the first does not confirm its sends | It would halve the frames at rest, but not during a fault, and would delay exactly those windows. Not built. |
| No new second owner until the domain has stayed down | No window's loss coincided with such an epoch alone, so it was not built until run 3. |
| **`fleet run --gateway-hosts`** | A VM of 4 cores stands in for a cluster's 20 machines, and roots and gateways both prefer the most reliable clusters. Both roots' VMs had a gateway, and were 48 and 57% busy at rest. This changes the testbed, not the product. |

## Run 3 on separate machines

**Question.** What does a fault cost at full size, with gateways on their own hosts and on their clusters' hosts? Half of the size has other placements and half of the links.

80 VMs, 1,200 workers, 10 gateways; 37 core-hours. A gateway's own host has 2 cores. Several VMs lost 30 to 50% of their CPU time. One run each, and no result was wrong.

| | Before this work, other VMs | On their clusters' hosts | On their own hosts | The same, with the two changes below |
|---|---|---|---|---|
| Coverage before the first fault | 99.86% | 100% | 99.99% | 99.69% |
| Gateways have sent their rows: half, 90%, last | 44, 74, 105 ms | 28, 46, 59, of eight | 33, 48, 60 | 26, 34, 41 |
| Latency: median, slowest 1% | 136, 234 ms | 120, 176 | 132, 214 | 125, 207 |
| Cores of the gateways; of the workers | 6.1; 36 | Incomplete | 4.8; 25 | 4.6; 33 |
| LCS of a crash; a pause | 0.69; 1.22 | 0.90; 1.07 | 2.05; 0.77 | **0.41; 0.55** |

At this size the gateways were the bottleneck again, through two feedback loops that the smaller runs had not reached.

| Cause | Evidence | Change | Gain by itself |
|---|---|---|---|
| A gateway's round trip was its slowest link's, which includes its own burst of sends | 57 to 153 ms on links of 20. That leaves the schedule no slack, so rows were not held: a third of one gateway's windows had two sends at rest. | A client subtracts 0.3 ms for each peer, down to its fastest link | 25 to 31 ms, and one send in the sampled windows |
| The survivors took over the failed gateways' shards, and gave others back | A gateway's frames per window grew from about 335 to 570 over two faults | With a short deadline, a failed gateway's shards stay vacant for 15 s | In the planner alone, with 9 gateways: 1 step instead of 16 for each failure of two, and 5.1 regions for each gateway instead of 6.4 after three |

Run 2 had shown both, and I dropped both because they had cost nothing there. The second has a price: for 15 s those shards have one owner, and its loss costs them the windows until a repair.

### What stands in the way

In the last run the gateways' loss cost nothing: the windows before the crash's repair had the 92% of the standby epoch.

- Each such window costs 0.008, and the workers had the repair after 330 to 470 ms. That alone exceeds the target of 0.02.
- The windows that are open when a placement changes had 65 to 75% at the repairs, and 1% at one later step. The surviving root's VM sends its records after 250 to 350 ms then.
- Slow clusters were evicted four times during the run. The first eviction, its return and their steps coincide with most of the loss before the fault.
- A gateway that returns is late for about a second while it opens its links. Starting gateways still had four workers evicted for late links in one run.
- Two owners still double the row frames.


## A takeover of 19,000 devices

On five busy cores, `device_takeover` did not end within its 10 s. The handshakes saturated the gateway, so it shed devices, and each of those needed another handshake. One start
shed for 22 s, although the steady load is a third of a core. Handshakes yield to the polls, so their time no longer counts towards the start of shedding.

| Cost, as a share of the gateway's samples | Change |
|---|---|
| `send` of three commands for each device, 23 to 27% | Batches of 32 or more are sent by a kernel in a second thread |
| Full garbage collections, about 13% | Ten times rarer |
| A scan of all sources' shards for each batch, 10% of the later seconds | Only the changed sources |
| `socket` and `connect`, 22 to 28% | None. A kernel cannot read `errno`, which says why an attempt failed. |

Five cores cannot carry the senders at 50 frames/s: with 12,000 devices, three alternating runs gave LCS 2.3 to 3.6 before and 2.4 to 3.6 after. With 19,000 devices at 10 frames/s, on a host
with a load average of 66 to 89, two alternating runs gave 4.03 and 4.23 before, and 3.15 and 3.87 after. The changes were not separated.

## A backlog limited the takeover's batches

On an idle machine the takeover of 19,000 devices no longer ended within 10 s, where it had taken 3.95 s. Nobody had timed it since a batch was limited to 32 KiB from devices that
are not yet steady, so that concentrators' configurations would not block the loop. A device's backlog counted too. After 2 s that left a few devices in each batch, whose fixed cost
then delayed the rest and grew their backlogs. A configured device now counts one frame.

| `benchmarks.ingestion.device_takeover`, one machine | Full coverage from, s | LCS |
|---|---|---|
| b72ab3b, before that limit | 4.95, 3.95 | 3.4, 2.9 |
| With the limit | 5.95, over 10, 6.95 (profiled) | 3.9, over 6.0, 3.5 |
| With only this change added | 3.95, 2.95, 2.95 | 2.4, 2.3, 2.2 |

On another idle VM, three alternating runs with the limit lost 8.6 to 8.7 LCS in ten windows before this file's other changes, and 6.0 to 7.4 with them.
