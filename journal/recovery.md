# Recovery: from a fault to a full result

## Problem

No coverage is lost if first-result latency + recovery + the delivery margin fit in the 1 s deadline. Tuned Flink also
loses nothing on 10 nodes, so recovery time itself is the comparison.

## Baseline

The tag `baseline` is commit `c8742e7df42860cf94304d8aa695363a400e69ec`. `python -m benchmarks.ride_through domain` on an
idle 32-core machine: the reference workload, seeds 1 to 3, 1,200 workers, 5 placers, 2.04 million readings/s. The root's
power domain fails 50 ms before a window ends. No result was wrong, and detection to commit took at most 0.32 s.

| Fault | LCS by seed | Recovery by seed (s) |
|---|---|---|
| Crash | 0, 0, 0 | 0.654, 0.389, 0.435 |
| Pause | 0, 0, 0 | 0.614, 0.332, 0.353 |
| Partition | 0, 0, 0 | 0.481, 0.378, 0.400 |

Seed 1 lost 0.005 coverage-seconds in its first window, after a false detection. Fault-free latency was 91 to 133 ms. On
a machine at load average 150, the same commit lost 0.97 on the crash.

## Roofline

One traced crash at 10 workers (one run on a shared machine, so read each figure as ±30%):

| Stage | Measured (ms) | Limit (ms) | What sets the limit |
|---|---|---|---|
| Detection and agreement | 14; 80 for a pause | 1; about 30 | The kernel closes a killed process's sockets after unmapping it. A pause needs a timeout above scheduling jitter. |
| Waiting for related failures | 10 to 20 | 0 | The other processes of the domain exit at different times |
| Repair | 1 to 6 | 0 | Prepared in advance |
| Assignment, verification, encoding | 2 to 3 | 0.1 | 13 KB |
| Commit | 9 to 17 | 5 | One etcd round with fsync, through its JSON gateway |
| Distribution and activation | 2 to 13 | 0.2 | 8 µs of Python for each local operator |
| Sealing and sending the window | 20 | 2 | One pass over 4 MB in each of four producers |
| Reduction and merges | 35 to 55 | 2 | 2,700 leaves and 300 merges, each a Python object, on the five workers that placement fills |
| In all | 126 | about 55 | The window ends 50 ms after the fault |

The control path now ends about when the window does. What remains is the data path's cost per operator, which is also
why Flink's fault-free latency is 8 ms against 53. The next step would be partials as arrays for all of a worker's
operators, with one vectorized merge per level. It would gain little at 1,200 workers, where a worker has three operators.

At 1,200 workers on one machine a crash is slower to commit than a pause (0.29 to 0.42 s against 0.17 to 0.20 s): tearing
down 240 processes competes for the same cores, and their failures arrive as two or three epochs.

## Attempts

| Change | Gain by itself | Kept |
|---|---|---|
| Closed connections as evidence | Detection in 8 to 15 ms instead of 75 to 91 | Yes |
| Relay silence only triggers a direct probe | Not measured alone. It lets the report timeout be 1.6 intervals, and relays need no acknowledgements. | Yes |
| One relay per heartbeat, every 125 ms, and 500 ms when idle | CPU time of a 1,200-worker run 479 → 386 s; recovery from a pause 0.353 → 0.280 s; none for a crash (medians of 3, alternating) | Yes |
| Classifiers score after aggregates emit | Latency at 10 workers 72 → 61 ms, within the range of the three runs | Yes |
| Repairs prepared for the eight most loaded domains | Repair 26 to 31 ms → 1 to 6 ms (two traces each) | Yes |
| Edges listed by arrays at activation | Slowest activation 25 → 20 ms and 12 → 6 ms in two traces; no change in the median | Yes |
| Timers aligned to the wall clock | Placers' CPU 0.58 → 0.40 cores, one run each on a shared machine, together with a 12.5 ms tick | Yes |
| Leader kept out of the root's domains | Recovery from a crash 0.13 s, against 0.20 to 0.22 s when the leader fails too | Yes |
| Standbys | No LCS left to gain (replication.md) | Off |
| Producers connected to spare workers in advance | About 60 ms over wide-area links, within the noise (separate-machines.md) | No |

## Wrong guesses

- A false detection costs no coverage, so the probe timeout was capped at 350 ms. On saturated CPUs the busiest cluster
  was declared dead, its operators made the next one the busiest, and the chain ended in shedding (LCS 5). Repeated false
  detections now raise the cap, and probes just after an epoch get twice the time.
- An epoch without any worker was treated like any other, so cutting only the heartbeats stopped a healthy data plane
  (LCS 4). Clients now stay on the last epoch that assigns an operator.
- Peers' timeouts followed the workers' round trips only, so a full-size update on two starved cores could cause an
  election. They now follow the peers' own heartbeat gaps as well.
- Heartbeats were budgeted by their bytes. Their cost is waking a process with cold caches: the idle fleet used 10 cores on
  a busy machine.

## Second round: stalls and wasted work

The guess above, that the cost per operator was what remained, was mostly wrong. A trace of every process at 10 workers
showed larger items. Figures are from single traces on a shared machine unless stated, so read them as ±30%.

| Finding | Change | Gain by itself |
|---|---|---|
| Scoring five classifiers blocked the root's worker for 16 to 25 ms, and learning for 21 ms at the next window's end | One classifier per loop iteration, after ready partials; complete windows are learned at half the deadline | Longest block 2 to 4 ms |
| Sealing sorted 100,000 runs of five readings | Sort at 92% of the window, and merge the rest at the seal | 10 to 14 ms → 2.5 to 4 ms |
| One summary and partial per leaf | Sibling leaves on a worker are fused. An array per level was not needed | Not measured alone. With the two above, latency 62 → 38 ms |
| A new epoch recomputed a delivered window, and the draining epoch competed with it | No replay past the release time; a draining epoch waits | With destination-ordered sorting: latency 39 → 28 ms, crash 0.150 → 0.082 s (one run each; the first had the stall below) |
| `accept` blocked for 17 ms, and one worker for 40 ms | Linux waits for an RCU grace period when a process with threads doubles its descriptor table, and uvloop's `sock_connect` had started the threads. The table is grown at start, and connecting uses no thread | Pause 0.168 → 0.139 s |
| Replays went to crashed workers on every reconnection | Replay after a pong, with a steeper backoff. Together with fewer early partials and probes after an epoch | None outside the noise: TLS crash at 1,200 workers 0.91, 0.79 → 0.94, 0.75 s |
| The slow replies after an epoch raised the next fault's timeout to 220 to 380 ms | A separate peak for activations | 70 ms in one trace, but still 290 ms in another |
| A fixed 50 ms lower bound | 20 ms after a calm period | Suspicion to vote 52 → 21 to 36 ms |
| A crash of 240 workers became two epochs, neither with a prepared repair | Wait for silent clusters, not for any suspect | With all of the above: 0.69 → 0.43 s (medians of 3, alternating; `baseline` 0.57) |

Wrong guess: that the 120 ms wait had made crashes slow. It was too short. A profile of the crash shows 4 of 12 CPU-seconds
in `do_exit`, mostly spinning on the kernel's page-freeing locks, while three placers did not run for 160 to 190 ms. Separate
machines do not share that cost: on 68 VMs a crash commits in 0.20 s. Pinning the victims to a few cores would have hidden it,
so the testbed's crash is unchanged.

Hot, the reduction takes 0.25 ms per MB; in a running worker, with cold caches, 1.5 to 2 ms.

## Third round

The changes for 12,000 workers (separate-machines.md) were also timed at 10 workers, alternating on an idle machine, seeds 81 to 83.

| Recovery (s) | Before | After |
|---|---|---|
| Crash | 0.087, 0.090, 0.091 | 0.083, 0.091, 0.084 |
| Pause | 0.105, 0.108, 0.102 | 0.089, 0.085, 0.101 |
| Crash with the leader | 0.156, 0.161, 0.170 | 0.129, 0.214, 0.143 |
| Pause with the leader | 0.220, 0.182, 0.191 | 0.172, 0.186, 0.180 |

Attaching below-rate annotations without a merge, and skipping the merge of one input, changed a worker's CPU time by 5% or
less, which is within the noise.

Two poor figures were checked for a regression by alternating with the previous commit, on contended hosts. At 51 million
readings/s on one core, 9, 12 and 11 of 12 windows were on time, against 10, 9 and 12 before. With heavy CPU steal, the median
latency at 1,200 workers was 243 and 241 ms, against 262 and 209 ms. Neither shows one.

## Fourth round: prefixes and fusion

Half of Flink's recovery at 10 workers is 60 to 65 ms, of which 50 pass before the window ends. What remained after the commit
was the 25 ms fault-free latency, and about 10 ms on workers that start cold.

| Stage | Before (ms) | After | Limit | Change |
|---|---|---|---|---|
| A producer accepts the last readings, seals, encodes and writes | 11 | 4.5 | 1 | The first 90% of a window is sent as a prefix |
| The busiest worker reduces its batches | 6 to 9 | 5 to 6 | 1 | It keeps each source's moments, so a suffix is a tenth of the readings |
| The root's worker receives partials and merges them | 6 to 8 | 3 to 5 | 1 | Fusion: about 45 merges instead of 300 |

Each change by itself, alternating on a shared machine, seeds 211 to 213, one crash each. The variants have the other changes.

| Variant | Median latency (ms) | Recovery from a crash (ms) |
|---|---|---|
| Before | 27.6, 26.2, 30.4 | 94, 76, 90 |
| Fusion without prefixes | 27.2, 28.2, 25.3 | 97, 82, 88 |
| Prefixes without inner fusion | 21.2, 25.2, 28.6 | 83, 79, 87 |
| Both | 16.2, 18.7, 17.5 | 72, 64, 70 |

Neither gains much alone. The likely reason is that the stages overlap, so the slower one hides the other.

- Partials as arrays, the earlier plan, were not needed. Fusion keeps the wire format: a fused partial reports under one member's
  index with the number of members. A worker of the previous release credits it to the wrong inner operator, which delays its
  emission but cannot change a result, because all of them feed the same merge.
- Skipping inner operators on other workers would save more. It was rejected, because placement's predicted coverage would no
  longer be the measured one.
- A prefix is a new message type, negotiated in the pong. As a trailing field of `Batch`, an old worker would have taken it for a
  sealed window. Its identifier is random rather than the link, so a reconnection cannot pair a suffix with another prefix.
- Sorting the suffix by destination and uniting the source lists with `np.unique` cost 1.3 of the seal's 4.0 ms with cold caches.
  The encoder gathers the suffix once instead. Checking a call's timestamps by their extremes took `send` from 1.7 to 1.3 ms.
- Minimum and maximum by source take 89 µs per 100,000 readings each, against 13 µs by leaf. In return a new epoch reduces nothing
  again, and workers hold no raw readings.
- The first version of fusion lost 78% of the coverage: local edges named the member instead of its group. No unit test noticed,
  because their graphs had one inner level. Random trees with a failed worker now cover it.
- A crash of two clusters became two epochs, 19 ms apart, because the first cluster alone was a domain with a prepared repair.
  Only a domain that lies in no larger one now skips the quiet period.

`placement_effect` lost coverage with `spread` on a busy machine, so it was alternated with 85ae69d. With 32 cores, the mean LCS
was at most 0.006 before. It was 0 in two runs after, and 0.29 in a third that had 1,668 s of CPU steal. With three clusters on five
cores it was 0.22, 0.16 and one unfinished run before, and 0.38, 0.25 and 0.12 after. Both lose coverage when starved; three runs
cannot exclude a small regression.

## Open

A line profile of the data path is now flat: about 1 ms for each batch of 2,000 sources, over some 70 numpy calls with cold caches.

A pause cannot reach half of Flink's time in this design. At best, the missing report is noticed after 17 ms, the probe times out
20 ms later, and agreement, commit and distribution take 15 ms. That is past the window's end, so whole source-windows are replayed,
which takes about 20 ms more. Suspecting a report after 1.15 instead of 1.6 intervals would gain 11 ms on paper, and would take a
24 ms stall for a failure; it was not built. Computing every window under the fallback as well needs no detection, but gives an
operator two accepted outputs in one epoch, which promise 2 forbids.

## Detailed rules at 5b4ba9f

The manual stated these until it was reduced to what a user can rely on.

### Reaction

The leader repairs first, and has prepared repairs for the eight most loaded domains. After 5 s without an
epoch it rebalances, or up to 60 s later while a running worker waits to rejoin, links are rerouted or a tenth of the workers' timers run over 15 ms late.
Within a cluster, operators fill the workers in subtree order, so that a failover opens few connections.

An epoch names a **fallback** worker for each operator that the loss of the main output's most loaded domain would move, and
those links open in advance. A fallback reserves no capacity. The next join (up to 5,000 operators), rebalance or planned
change renews it; `fallback_links = false` disables it.

### Repair within 10 s

A failure is detected when a majority of the placers agree on it. An epoch without the failed workers is committed within 10 s
of that, not counting time without a majority. Results of an older epoch may be delivered or dropped, but are never combined with a newer one.

Standby placers take over from a silent or stalling leader. The new epoch recomputes the open windows.

**Limits.** `status` says why a repair is withheld.

- When more than half of the workers seem to fail at once, the placers wait 3 s. Once one returns, the others get up to 3.75 s more.
- A worker or cluster that is silent alone takes up to 2 s to be detected while it is busy, or while machines stall.
- Above 64 relays, relays monitor each other. A cluster that fails together with both of its monitors takes 3.2 s longer. If both relays and four
  randomly chosen workers of a cluster hang together, its other workers are removed too, and rejoin.
- Above `max_linked_workers`, only the cluster's last live worker is asked instead of those four. A worker without a link to the placers learns of rotated tokens and of a step in
  fleet time within 2 ms times the number of workers, or 75 ms times that number if its relay withholds the notice.
- A restarted placer votes no worker failed until 1.25 s after most have reconnected, or for 5 s.
- The limit can be exceeded if the majority keeps restarting before those waits end, or if every
  placer, or a starting one that the majority needs, keeps stalling for over 0.5 s at a time.
- A worker that answers heartbeats but is slow or cut off from data takes a few seconds to evacuate.

**Check.** The limit is applied from the detection, and from the injection of a crash, pause or complete partition, until a client
sees a commit of which neither epoch uses a failed worker. Periods with a majority add up. While a clock is shifted or no possible leader can reach the recording subscriber, the
epoch's own times are used. Every covered source has a path to the output through running workers of the result's epoch.

**Scenarios.** `root_domain`, `domain_during_rebalance`, `inbound_partition`, `two_domains`, `no_majority`, `crash_without_placers`,
`partition_without_majority`, `one_machine`, `all_relays`, `slow_worker`, `data_links_cut`, `unobserved_majority`
