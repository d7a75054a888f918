# A placer's links and work follow the clusters

## Problem

The tenfold workload with two workers per cluster has 1,200 relays. On 32 cores it saturated the machine before any fault: etcd lost its quorum, and
no repair was committed. The workers took about 18 cores. Each relay woke 76 times a second, to probe its target, to answer its monitor and to look for
changes. At 12,000 emulated workers, a domain's crash cost each placer 150 ms of closed connections ([detection.md](detection.md)).

Unless they say otherwise, the figures are from single runs on a shared machine whose load was 40 to 100 on 32 cores.

## Decisions

1. **A relay sends its heartbeat to its monitor too,** instead of answering probes, and its timers follow the deadlines. It wakes 24 times a second.
   A relay that cannot receive used to miss a probe. Now it accuses its target falsely, and the placers check an accuser whose target answers promptly.
2. **The tolerance follows each sender's delays,** because a false accusation costs about 60 messages. That hid slow workers, so relays name them.
3. **A failure keeps the other monitors in place.** Every failure had shifted the ring, and so caused 1,200 handshakes during the repair.
4. **A few silent clusters make the placers check their domain.** The heartbeats have different phases, so an eighth of them is due after an eighth of the interval.
5. **Three placers send a cluster an epoch,** and the others after its activation. Relays confirm at once only what an administrator waits for.
6. **One worker stands for the unprobed rest of a silent cluster.** The detector's CPU time for the pause of 2,400 workers, without sockets, is 27 ms with decision 7.
7. **Placers dismiss the workers that they need no link to,** and dial one when they have to probe it.

## Why registration does not pass through relays

| Option | For | Against |
|---|---|---|
| Signed registrations through relays | No handshake with a placer | A starting worker knows only the placers' addresses, and a returning cluster has no relay, so it needs a handshake anyway. Tokens need fresh answers from a majority. |
| Tunnel each link through the relays, with a session key | The detector is unchanged | Every probe needs two paths, or one relay could make another worker look late. It costs more at rest than an idle link. Not built. |
| **Dismiss after the join, and dial on demand** | No report can remove a worker, and tokens keep their rule | The start and a return still cost each placer one handshake per worker. A probe takes two more round trips. Placers must reach the workers' ports. |

`max_linked_workers` selects the last option, from 2,000 workers on. Below that the links cost little, and a single worker's failure is found sooner with them.

## Results

`python -m benchmarks.control_plane.reaction --seeds 1 --rest 12`, with 12,000 emulated workers on 24 shared cores. The decisions were not measured one by one.

| | Before | Decisions 1 to 7 |
|---|---|---|
| A placer's descriptors at rest | Over 12,000 | 1,986 |
| Crash, until the proposal; until a client has the epoch (s) | 0.35; 0.48 | 0.17; 0.29 |
| Pause (s) | 0.24; 0.40 | 0.35; 0.59 |
| A placer at rest (cores) | 0.34 | 0.39 |
| Start | 41 s, 4 epochs | 34 s, 1 join |

The machine's load was 25 to 30 before and 45 now, so only the first and the last row compare.

`python -m benchmarks.main_job tenfold --duration 14 --interval 18 --faults FAULT -- --workers-per-cluster 2`, without TLS, on a 32-core VM that ran nothing else.
Of six runs, three lost 20 to 30% of their CPU time to the host; two of them timed out, and one delivered almost nothing. The others:

| Fault | Workers' cores | Commit (ms) | LCS of the fault; its return; the rebalance's preparation |
|---|---|---|---|
| Pause | 9.4 | 251 | 0.012; 0.30; 0.77 |
| Pause | 14.8 | 449 | 3.97; 1.99; not reached |
| Crash | 15.3 | 1,027 | 1.00; 0; 0.51 |

The target of 0.02 is missed. No result was wrong. The last run also had two false evictions before the fault. Every epoch costs each worker about 7 ms
to decode and compile, because that work covers all 30,000 operators, also when none moves. So the workers have activated a repair only 0.3 to 0.4 s after it is sent, at the median.
The reference workload on 240 workers, with TLS and `max_linked_workers=0` on seven cores, lost nothing to a crash or a partition.

## Wrong guesses and failures

- Cheaper monitoring seemed enough for the tenfold workload on one machine. With TLS it still collapsed. Each worker has about 130 links there, most of them spare,
  and late acknowledgements made the workers send 25,000 signed envelopes a second.
- The domain check first included every region that shares clusters with the failed domain: 200 clusters instead of 120. Their probes probably kept one
  repair unsettled for its whole 0.3 s. Only the domain with most of the silent clusters is checked now, and a prepared repair awaits no unrelated cluster.
- 12,000 emulated workers on seven cores never settled: 94 epochs in 170 s. That was before decisions 6 and 7, and was not repeated.
- 900 random schedules with `--dismissals` found one bug: a path probe's request on a dialed link was refused.

## Not done

- **100,000 emulated workers.** Every worker connects before it joins, which exceeds this machine's 20,000 descriptors unless they start in waves. Without sockets,
  the detector takes 0.36 s of CPU time for the crash or the pause of 20,000 of them, with 15,000 links.
- **Votes still name workers.**
- **The constants.** Admission and the readmission backoff are still separate from the suspicion score, and this change adds constants.
