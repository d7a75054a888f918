# Separate machines, and ten times the size

All runs used AMD EPYC VMs, TLS and default settings. Traffic between VMs passes through user-space tunnels that take
30 to 70% of a core on a placer's host, and processor speed differs by up to a factor of 2 between VMs. Each variant ran
once unless stated, so small differences are noise. Stage times come from temporary log statements, which were active in
every run.

## One fault at 1,200 workers

68 VMs, one cluster on each of 60, and round trips of 20 to 60 ms. Milliseconds after a partition of the root's domain:

| Stage | Ends at | Limit |
|---|---|---|
| A majority agrees | 106 | Report timeout, one probe, half a round trip |
| Repair computed | 175 | |
| Committed | 226 | One round trip to a quorum |
| Median worker has the epoch | 266 | Half a round trip |
| Last leaf complete | 562 | Two round trips to connect, then the replay |
| Root complete | 771 | Four hops |

The largest gap follows the commit: 400 producer links and 1,150 worker links open at once. The slowest took 470 ms,
against 120 ms of round trips.

| Change | Result | Kept |
|---|---|---|
| P-256 for the key exchange | These hosts prefer P-384: 7.0 ms of CPU time per handshake, against 1.3 ms (X25519: 1.0 ms). With P-384 on 8 VMs, handshakes took over a second and healthy workers were evicted as silent. A host that prefers X25519 gains nothing | Yes |
| A separate 60 s handshake timeout | With 2.5 s and P-384, 2 of 5 starting placers never became ready: their queued handshakes expired and were retried. With this change alone, all were ready in about 12 s | Yes |
| Producers connect to workers with spare capacity (`experiments/spare_links.patch`, for the source at 641c20b) | New producer links fell from 400 to about 50, and median recovery from 0.87 to 0.81 s (6 faults each; worst 1.24 and 1.22 s). Links between workers dominate | No |

The first guess was that producers' lazy connections were the limit. They were the smaller part.

A domain that can send but not receive is detected about 0.9 s later than a full partition, because TCP keeps delivering
its relays' reports without acknowledgements. It lost 0.41 and 1.0 coverage-seconds, and none once relays
needed acknowledgements.

## The placer at 12,000 workers

The first attempts ran 200 workers on each of the 60 VMs.

**Start.** After 80 s, the placers had 8,100 to 12,200 connections and no idle time. A profile showed that they encoded
and counted thousands of votes on every tick, and the event loop accepted one connection per iteration. These changes
were measured only together. With them, all workers joined in about 20 s, and an idle placer used 25% of a core.

- Votes are rebuilt at an interval that grows with their number.
- 16 connections are accepted per iteration.
- Polling is limited to 1,000 probes/s instead of 4,000.
- Relays report every 0.3 s instead of 0.1 s. It is now 0.2 s.
- Only the connecting end sends frequent keepalive probes.

**Deployment.** The deploying epoch has a 222 KB layout. While a placer sent it to 1,200 relays, its unread reports expired,
so it probed 9,400 workers and sent the update to those that were behind. Stalls reached 9 s and memory 2.9 GB. Updates now
have a byte budget per tick and go to one relay per cluster, and the observer clock advances by at most 50 ms per tick. A
large catalog is also requested again later. Stalls of 1 to 3.6 s remain after a deployment, probably from decoding the
pipeline. In one of five runs they made `deploy` report an error for a change that was committed.

**Epoch rate.** On saturated VMs, false detections caused 3 epochs/s, and every worker decodes each. Epochs for few workers
are now limited to about one per second at this size. This was not measured by itself.

## Losing 120 clusters

216 VMs with 60 workers each, no added delay, 20,400,000 readings/s. The root's domain crashes, pauses and is partitioned
at phase 0.95. No run had a violation.

| Variant, cumulative | LCS in each fault's episode | LCS of the run | Epochs | Median latency |
|---|---|---|---|---|
| The changes above, 30 producers | 1.93, 2.00, 1.00 | 5.4 | 31 | 348 ms |
| Wait up to 0.55 s for the rest of a large failure | 1.97, not separable, 2.98 | 8.4 | 79 | 902 ms |
| Reports every 0.2 s, indexed silent-link reports, 40 producers | 1.16, not separable, 1.30 | 5.7 | 64 | 902 ms |
| Large baselines copied less often, scores cached by content | 1.00, 1.97, 1.00 | 7.2 | 29 | 361 ms |

- The first run split two faults into two epochs each, which matched no prepared repair. With one epoch and a prepared
  repair, a crash is committed 0.7 to 0.8 s after the fault instead of 1.1 s.
- The second and third runs were worse, because of an eviction loop that the first had escaped. The five classifiers shared
  one VM. Each copied a baseline of about 4 MB per window, and rescored its 160 inputs whenever two epochs alternated. An
  eviction made another epoch, which sent the baselines again. The last variant had no overload eviction.
- In the last run, 3.2 of the 7.2 coverage-seconds followed rebalances, and the second fault coincided with one. A rebalance
  at this size moves 20,000 to 29,900 of 30,000 operators, even after one worker joins, so most links are replaced at once.
  Rebalancing in bounded steps is the next change to try.
- After the commit, 7,000 producer links and 11,000 worker links take 0.8 to 1.2 s to carry a complete result. The first
  window is therefore lost, and the second is at risk.

A fifth run, with six faults a minute apart, recorded no results: the failed `deploy` call above ended the recording host.
The placers' logs give 0.33 to 0.84 s from detection to commit.

## Fewer links

Since links were the limit, three changes reduce their number: a repair keeps siblings together (solver-repair.md), a cluster
fills its workers in subtree order, and a rebalance proceeds in steps (solver-rebalance.md). On VMs they were measured only
together with the changes in recovery.md, on other seeds and machines.

| | Before | After |
|---|---|---|
| Recovery on 68 VMs | 0.69 to 0.82 s | 0.45 to 0.56 s |
| Median latency there | 157 ms | 118 ms |
| LCS per fault at 12,000 workers | 2.4 (phase 0.95) | 2.5 at phase 0.95, 0.6 at 0.5 |
| LCS of one rebalance epoch there | 0.2 to 2.6 | At most 0.04 |
| Median latency there | 361 ms | 455 ms |

So rebalances are solved, and the fault itself is not. After two of six faults, workers of one cluster were evicted for silent
data links about once per second, for up to 17 s. The suspect was a congested VM.

On one machine, 600 workers at 20 million readings/s received 7,400 batches per window, because the solver gives each cluster
leaves of many producers. With tracing on, latency was 450 to 700 ms, and overload evictions then made it worse.

## The root's host was the bottleneck

A traced run on 246 VMs, with one producer per VM, lost 1.88, 1.00 and 1.00 coverage-seconds. Its latency was 110 to 150 ms
or 400 to 700 ms, depending on which VM held the root's cluster. On a slow one, every zone was complete after 170 ms and the
last area after 690 ms, with idle CPUs. That VM received about 20 MB per window, at about 300 Mbit/s:

| Traffic | MB | Change |
|---|---|---|
| Source means to the areas, which do not use them | 5.6 | Not sent |
| Source means to five classifiers | 10.7 | Compressed against the link's previous partial, which also removes the repeats by early partials and by each draining epoch |
| Bitmaps | 2 | Run-length encoded after each merge |
| Baselines, once per failover or eviction | 21 | 32-bit integers save a quarter. Sent after the replay, in three phases, by one worker |

The eviction loop did not recur in that run, so its cause is inferred: each eviction sent the baselines again on the same
congested link, ahead of the pings. No later run had it.

The same trace showed where the control path lost time. `python -m benchmarks.control_plane` reproduces it on one machine,
with emulated workers. Each gain is from single traces, so read it as ±30%.

| Finding | Change | Gain by itself |
|---|---|---|
| 2,400 closed links kept a placer busy for 230 ms, half of it freeing TLS state | Freed a second later | About 100 ms of CPU time in a crash |
| A placer died with the domain, and 9,600 workers each tried to reconnect six times in 1.2 s | The backoff grows with the fleet | Not measured alone |
| 11 ms of repair took 70 to 150 ms, as a thread behind a busy event loop | A prepared repair runs on the loop, with no quiet period | Agreement to the start of the commit: 140 to 210 ms → 18 to 55 ms |
| Every placer sent the epoch to the same receivers first, and only after encoding many | Each starts with its own share, and large frames are written at once | Commit to the median worker: 130 to 240 ms → 85 ms |
| 8,300 new links took 130 to 160 ms at the median, and up to 770 ms | Fallback links | Below |

| Workload 61, phase 0.95 | LCS: crash, pause, partition | Fault until a client has the epoch (s) | Median latency |
|---|---|---|---|
| Before | 1.88, 1.00, 1.00 | 1.38, 0.91, 0.79 | 415 ms |
| All changes but fallback links, on other VMs | 0.96, 0.70, 1.99 | 0.49, 0.65, 1.57 | 133 ms |
| With them, on those VMs | 0, 0.001, 1.00 | 0.49, 0.74, 1.34 | 216 ms |

In the last two rows the partition came within 0.4 s of a rebalance. The report timeout was then doubled to 0.64 s; it now grows
by 0.1 s at most. Without a fallback, no repair was prepared yet, which cost another 0.33 s. The difference in latency between
those rows is unexplained; the root was on different VMs.

The earlier attempt at spare links failed because it guessed where operators would go, and left out the links between workers.
A fallback is part of the epoch, and the repair starts from it, so the crash above opened 5 links. Rejected without building:
a fallback for every domain, which multiplies the links by five; a separate message for it, which earlier clients would
refuse; and 32-bit means, whose rounding would look like an anomaly on a constant signal.

The published run used another workload (62), without tracing. Its report gives 1.53 s as the longest commit. That is a repair
25 s before the scenario, which took 0.21 s by the leader's log and reached the recorder while it was starting.

On 68 VMs, recovery went from 0.45 to 0.56 s to 0.40 to 0.55 s, on other machines and another workload, so no gain is shown there.
The earlier run also had LCS 0 in nine real partitions and power losses of the root's initial domain.

What remains at this size is detection: 0.3 to 0.5 s until a majority agrees, of which up to 0.32 s is the report timeout.

## At 100 times the size

These are extrapolations. 12,000 relays would send each placer 60,000 reports/s, where 4,000/s take a quarter of a core, so
reports need a second level of aggregation. A restarted placer would need over 3 minutes for 120,000 handshakes, so probes
should go through relays. An epoch would be 4 MB, which every worker decompresses and hashes, so it should be split by cluster.
