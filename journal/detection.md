# Timeouts that follow stalls, groups and deadlines

## Problem

On 70 VMs, the fast workload had about 50 false failures a minute, which followed the load. At 12,000 workers each placer took half a core
at rest ([placer-profile.md](placer-profile.md)). The timeout was 1.5 times a peak round trip that halved every 2 s, so it had forgotten
a stall before the next one came. It could not be longer, because it also decided how soon a power domain was replaced.

All runs below are single runs on a shared machine whose load was 15 to 65 on 32 cores, unless they say otherwise.

## Decisions

1. **Clusters add up their evidence.** Machines stall alone all the time, and twelve clusters almost never at once. So one cluster gets a
   timeout that outlasts the fleet's recurring stalls, and a silent domain that timeout divided by its number of clusters. That is the sum of
   accrual scores for exponential stalls. It replaces the rules for isolated stalls, repeated stalls and a worker that keeps stalling.
2. **The second-longest recent stall is the estimate.** The longest may have been a fault. A longer memory than 10 s is the cause of H17.
3. **The deadline bounds only the optional part.** `WindowSchedule` gives the longest timeout after which a repair is on time. At 250 ms there
   is none, so a short timeout would save nothing but its own length. That deadline gets the longest timeout, and half the heartbeats.
4. **One suspicion score** for probes and data links: the time spent late, which leaks at a third. It replaces two scores, the lifetime of a
   report and the rule for lost packets.
5. **An overload stays where it is.** Probe replies carry the worker's CPU use. A busy group is not evicted and has a timeout of 2 s. Load that
   this misses, such as bandwidth or child processes, is recognized after one eviction, when the receivers become late.
6. **Relays monitor each other** above 64 relays, and report changes. An accusation only discards the cluster's reports. It must also
   mute them until a probe is answered, or a cluster that can send but not receive revives itself with its own next report.
7. **Joins wait in proportion to their number,** and a rebalance waits for every worker that will return by itself.

## Results

`python -m benchmarks.faults.false_failures`, at 100 ms windows and a deadline of 250 ms, on four cores:

| Case | Variant | Epochs | Mean coverage |
|---|---|---|---|
| `stalls`, 30 s, 40 workers, on the earlier data plane | Before | 13 | 0.980 |
| | Decisions 1 to 5 | 1 | 0.989 |
| `saturation`, 60 s, 90 workers on one core | The workers did not know that they had only one core | 8, and one violation whose text was not kept | 0.21 |
| | They knew | 0 | 0.83 |

The last two rows differ only in whether the workers counted as busy, so they show what that rule gains alone.

`python -m benchmarks.control_plane.reaction --seeds 1`, with 12,000 emulated workers. Each row adds to the previous one.

| Variant | Rest (cores) | Crash; pause, until the proposal (s) | Until a client has the epoch | Start |
|---|---|---|---|---|
| Before | 0.50 | | 0.47; 0.74 | 26 s, 22 epochs |
| Monitors, reports every second, scaled joins; at a load of 33 | 1.1 | 10.7; 0.35 | 11.8; 0.62 | 59 s, 9 epochs |
| The same at a load of 25 to 30, with a profiler | 0.38 | 0.40; 0.30 | 0.66; 0.50 | 39 s, 6 epochs |
| Six witnesses, reports every 2 s, paced reviews and votes | 0.34 | 0.35; 0.24 | 0.48; 0.40 | 41 s, 4 epochs |

The second row's logs were not kept. The emulated workers were short of CPU time, so the likely cause is that their accusations
saturated the placers. The witnesses cut that cost to a third, but nothing limits it.

A trace of the fourth row's pause, in ms: the first accusation at 70, every probe sent at 150, the votes agreed at 240, the epoch built at 270,
stored at 310, and sent from 350. In the crash, the loop spends about 150 ms on 2,400 closed TLS connections instead.

## What separate machines showed

The fast workload on 70 VMs, with decisions 1 to 5 in their first form, had two false failures in 130 s. But a domain took 1.35 to 1.46 s to replace.

| Cause | Change |
|---|---|
| A domain needed every worker past its shared timeout, which is 0.7 s for a late one, and some worker is always late | That timeout shrinks with the number of clusters too |
| The repair waited for any silent cluster, and some cluster is always stalled | It waits only for those of the same domains, or for many |
| An eviction of a crashed cluster was committed first, which discarded the prepared repair | No eviction starts while a failure is pending |
| Five VMs that lost CPU time were evicted, and were responsive and returned once idle | A slightly slow group stays while others are late too |
| Five placers polled each late worker ten times a second | At most 400 polls a second, and one a second of a busy worker |
| An unprepared repair took 0.5 to 0.7 s | None |

The VM that lost 65% of its CPU time stayed, probably because stolen time made it look busy.

The next run had these changes and the monitors, but also a data plane that no longer overloaded the root's cluster, so their gains are not separated.

| | First run | Second run |
|---|---|---|
| Crash, pause and partition until the commit (ms) | 1,463, 1,387, 1,345 | 294, 317, 263 |
| Until half of the workers have the epoch (ms) | 1,496, 1,424, 1,373 | 326, 339, 285 |
| Evictions; false failures | 7; 2 | 1; 0 |
| Cores of each placer before the first fault | 0.64 | 0.29 |

One domain then returned in two epochs, because its workers reconnected in two waves. The workers of one failure are now expected together;
only a unit test shows that.

## Broken links

`python -m benchmarks.faults.broken_links local`, with 20 workers, round trips of 20 ms and faults of 14 s. The earlier commit, 88dc907, also has the earlier data plane.

| Fault | LCS before; now | Epochs before; now |
|---|---|---|
| `root_loss` | 0; 0 | 5; 5 |
| `narrow_domain` | 0; 0 | 4; 5, since its two clusters timed out one by one |
| `narrow_root_domain` | 0.66; 0 | 5; 5 |

Of 632 random schedules, 291 of them with `--monitors`, four failed. Two covered a source that lacked readings, with mixed inputs. One
had five planned epochs in its idle period, and one lost 0.27 LCS to a cut 0.3 s after a rebalance.
Their causes were not isolated, and the earlier detector was not run on the same seeds.

Later, all eleven faults ran on two cores of a loaded machine, with 20 workers, 3 placers, faults of 25 s and heals of 20 s. Ten lost nothing: eight without an epoch, and
`root_loss` and `narrow_domain` with four. `narrow_root_domain` lost 7.8 LCS in five epochs. Its repair took 35 ms, but after the heal every placer's store stalled for 20 s
and a healthy domain was evicted. Other work probably shared those cores, but that was not established. A second run with 5 placers, on cores that other work
certainly saturated, lost 8.9 to 45 LCS in each of four faults, with up to ten epochs. So evictions still cascade when the CPU time goes to processes other than the workers.
A third run, with 5 placers on four cores, lost nothing to `narrow_root_domain` and `root_loss`. They had eight epochs, against a target of six, and four.

`false_failures saturation --clusters 30 --workers-per-cluster 3 --operators 300` puts 90 workers on one core for 60 s. Seeds 1 and 2 had no epoch and no violation, at a
coverage of 0.95 and 0.32.

`main_job.analytics run DIRECTORY cascade --scale 0.02 --clusters 10 --machine-cpu 0.25 --model-cpu 0.04 --warm-up 20 --settle 20` used 2.8 of four cores. One run lost nothing with
the first domain. The second domain shed 8 operators, and no worker was evicted. Its mean LCS was 2.32 in 21 windows, of which the final shedding explains 1.91.
The other 0.42 miss the target of 0.25: 0.31 are in the first window, whose repair took 0.58 s, and the rest in the next five. All domains shared the cores, so the
survivors were not short of CPU time as they would be on separate machines.

## Wrong guesses

- A score that leaks at a third seemed enough. A worker whose delay is near the limit is late in only 30% of its replies, so it stayed. With
  half the limit for a late worker it left, but its domain followed worker by worker. Its cluster is now probed, and judged by half the limit too.
- The rest of a partly evicted domain was exempt from decision 5. Lateness that followed the root then evicted a worker, its cluster and its domain.
- Sending a heartbeat early, with a window's frames, would save the sender's wake-up. It was not built, because the relay would then wake for
  each heartbeat instead of once for all.

## Not done

[relayed-workers.md](relayed-workers.md) has since replaced the monitors' probes and the first item.

- **Placers still keep a connection to every worker.** A worker gets its certificate, the placers' keys, the accepted tokens and fleet time on
  that link, the tokens by a majority. Relaying them needs a new design for token rotation. Idle links cost little, but the handshakes bound the start and
  a domain's return, and the closes bound a crash.
- **Votes still name workers.** Counting 2,400 of them takes 3 ms.
- **The constants.** `placer/detection` and the worker's control plane have 71 instead of 90, against a goal of 30. Admission, the readmission backoff, the
  batching of failures and the observer clock are as they were, because a fault test depends on each of their rules.
  With delivery they are 103, counting module-level constants with a numeric literal: 64 in `placer/detection`, 28 in `transport/delivery` and 11 in the worker's control plane.
  None was removed. The readmission backoff doubles from 0.5 s, and an eviction's grows eightfold from 5 s because an idle target looks responsive, so one rule would change one of them.
- **R3** is unchanged: its three expected failures remain.
- **140 ms until half of 1,200 workers have the epoch.** With round trips of 20 ms, a silent failure needs up to 125 ms to be accused, 50 to
  be confirmed, and 50 for the votes, the commit and the distribution.

## Detailed rules at 5b4ba9f

The manual stated these until it was reduced to what a user can rely on.

### Failure detection

1. A worker sends a heartbeat to one relay every 125 ms: 250 ms if no deadline exceeds 250 ms, and 500 ms without operators.
   Each relay reports its cluster to every placer every 50 ms. It names no worker while no placer with a majority acknowledges it,
   which exposes one-way cuts. With over 64 relays, they report only changes, and otherwise every 2 s. Two relays in other domains
   then receive the heartbeats of each cluster's relays, and report one that is 45 ms late, or up to two intervals after recent delays.
   That accusation only makes the placers probe: the cluster, and its whole domain once an eighth of that is silent.
2. Once no report names a worker, each placer probes it. With over 64 relays it probes six workers of a silent cluster, or three in a
   large fleet, and the others only if one answers. A closed connection counts at once, and otherwise a timeout applies.
3. A worker has failed when a majority of placers say so. Simultaneous failures become one epoch, which waits up to 0.3 s for
   silent clusters of the same domains. If over half the fleet looks dead, the placers wait 3 s first.
4. A worker joins once it answers promptly and a **path probe** from another worker has carried one second of its earlier
   traffic to it. The prober is a member, unless two probes have failed, coverage is lacking and most running workers are outside
   the epoch. A returning worker's readmission backoff is 0.5 s, doubling with each recent failure up to 30 s.

Placers that hear no worker may themselves be cut off, so workers and clients ignore an epoch without workers. When one
worker returns, the placers wait up to 3.75 s for the others, and restore the previous placement. The operators keep their
states.

### Timeouts

| Timeout of | Value |
|---|---|
| The network | Twice the longest round trip, between `min_probe_timeout_s` (50 ms) and the ceiling |
| Any worker, at least | That, and 8 times the fleet's median delay. The ceiling for 0.6 s after an epoch, and twice the ceiling for a worker that keeps answering late. |
| One worker or cluster | Also twice the second-longest stall in the fleet within 10 s or two windows, and twice a periodic stall of its own when that is due, up to 2 s. Also twice its own recent stalls, up to twice the ceiling, but only while a repair would still meet the deadline. If no repair can, as at 250 ms, twice the ceiling. |
| A worker that is *busy*, or late while most are | 2 s. A busy worker uses half a core, or the workers on its host use half of the cores. |
| A domain whose workers are all silent | Its clusters' timeout divided by their number, and at least the network's |
| A worker that receives over 1 MiB of definitions | 1 s per 4 MB, at most 5 s |

The *ceiling* is `max_probe_timeout_s` (350 ms). Only the fleet's median delay raises it, to at most 2 s. A placer's own stalls do
not count, except for up to 0.5 s of each towards its waits after a start or a mass failure.
