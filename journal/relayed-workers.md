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

`python -m benchmarks.control_plane.reaction --seeds 1 --rest 9 --max-linked-workers N`, with 12,000 emulated workers on an idle VM of 32 cores. Three alternating runs
of each, as the median and the range. The columns differ only in decision 7. The others were not measured one by one.

| | Every link | Dismissal | Target |
|---|---|---|---|
| A placer's descriptors at rest | 12,050 | 2,020 | |
| Crash, until the proposal (s) | 0.32 (0.31-0.35) | 0.26 (0.19-0.29) | |
| Until a client has the epoch | 0.45 (0.41-0.46) | 0.41 (0.30-0.44) | 0.3 |
| Pause, until the proposal (s) | 0.23 (0.17-0.27) | 0.24 (0.23-0.29) | |
| Until a client has the epoch | 0.37 (0.32-0.41) | 0.44 (0.42-0.48) | 0.3 |
| A placer at rest (cores) | 0.31 (0.31-0.34) | 0.40 (0.39-0.40) | 0.25 |
| Start (s) | 36 (30-37) | 35 (32-36) | |

So dismissal bounds the links, and at this size gains nothing else: a crash is a little sooner, a pause a little later, and rest costs more. The rest was measured
about 15 s after the dismissals, and its extra cost was not profiled. It stays on because the links otherwise grow with the workers, and reach this machine's limit at 20,000.
[tenfold.md](tenfold.md) has the run on separate machines.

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

## Detailed rules at 5b4ba9f

The manual stated these until it was reduced to what a user can rely on.

### Large fleets

With over 64 relays and over `max_linked_workers` (2,000) machines, a placer keeps links only to each cluster's *contacts*: its two
relays, and its last live worker as a witness. A worker registers with every placer when it starts. Once it is a reported member, each
placer *dismisses* it after 5 s, and the link closes.

| Event | Effect on a dismissed worker |
|---|---|
| Its relay omits it, or finds it late | Each placer connects to its advertised address and probes it, at most 200 workers a second. So no report removes it. |
| All three contacts of its cluster are silent | It fails with them, without a probe |
| A link to its relay closes, it becomes a relay, an epoch removes it, or it shuts down | It reconnects at once |
| Its data links are late, a placer has restarted, or fleet time has moved by 0.1 s | It reconnects within 2 ms times the number of workers: 24 s at 12,000 |
| None | It reconnects about every 50 ms times the number of workers, and at most once a minute |

It learns of rotated tokens and of fleet time, and reports its own clock, only when it reconnects.
