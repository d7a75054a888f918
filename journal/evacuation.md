# Evacuating slow groups

## Problem

The quarantine evicted one worker a second, up to a tenth of the fleet, and only an outlier among the other nine tenths. A slow power
domain is a fifth, so it counted as shared overload. Each late reply also raised the probe timeout of the whole fleet.

## Decisions

- **Removal, not a drain.** A drained worker that stays slow would keep timing out and rejoining, at two epochs each. A removed one
  is polled by every placer, which is also the evidence for its return.
- **The median is the reference** for lateness and for the timeout's upper bound. A count of false detections cannot tell four unrelated
  pauses from an overload, and any quantile above the median is reached by two domains.
- **Two levels of evidence.** One *slow* worker starts an evacuation, and the merely *late* ones decide its extent. Under packet loss
  workers become slow one by one, so waiting for most of a domain would take seconds, and not waiting would take many epochs.
- **The path probe carries a payload.** A domain that lacks bandwidth is punctual once it is idle, and would return and fail again.
- **A worker makes the probe, not the placer**, because the firewall between workers is what matters.

## Wrong guesses

- A late link first needed a delay of 0.4 s. A frame expires at its deadline, so with a deadline of 0.4 s no link was ever late.
- One failed path probe first confirmed a report. The prober can be behind a cut that a detour hides, so two in a row are needed.
- The 40 epochs that follow a crash beside a one-hour deadline looked like a fault of the detector. With the new detector there were 44.
  Each epoch recomputed 3,600 windows at once. Pacing that work at 1,600 windows/s left 2 epochs in one run, and 14 in another
  at a load average of up to 74 on 32 cores. Neither lost coverage.
- Any two late links at a worker first sufficed. With 1% loss everywhere, a worker with many links always has two, and three healthy
  workers were evacuated in 15 s. Now each of the two must itself stay late.

## The number of epochs

A slow domain cost no coverage, but up to 10 epochs against a limit of 6. Most were no evacuations. The rows are in the order of the
changes. Simulated: one domain of three stalls for 10 to 12 s, four to six seeds each, without the rebalances.

| Cause | Seen | Change | After |
|---|---|---|---|
| Late scores decay at different times, so workers returned one by one | 4 joins after one failure | Recovered workers wait for the others | 1 join |
| A delay near the limit, 100 ms stalls, flapped | 4 to 8 epochs | An evacuated worker must meet half the limit | 2 to 5, with the previous row |
| A worker that timed out and then answered rejoined without probation | A join 0.3 s after the failure, in 3 of 6 | Only while operators are shed | 0 of 6 |
| Timeouts removed a group in pieces | 4 failure epochs on VMs, for a narrow domain | A repair takes the late rest of its group | 5 epochs in all on VMs |
| Half of a domain was evacuated as a region, so the rest was no majority | 10 epochs on VMs, for the root's narrow domain | Evacuated workers count as late | 2 to 4 simulated |

The first wait applied only to workers that had been late. On VMs, most of a narrow domain is never late once it is idle, so the
evacuation ended at once and the rest followed in two more joins. The wait now covers every removed slow worker, for at most 10 s.

Two ideas were not built. A longer timeout for the neighbors of a removed worker would delay a real second failure. Counting every dead
slot as late would let one slow worker take the healthy rest of a half-dead domain with it.

### A one-hour deadline

The cascade came back with 13 epochs on three cores: each evacuation moved the lateness along with the operators. The workers paced
their own recomputation, but a profile showed the producer replaying 3,600 windows in one call, for seconds. It now uses the same pacer,
and the rate is 300 instead of 1,600 windows/s, because a consumer receives the sum of its inputs' rates. One run then had 2 epochs.
The two changes were not measured apart. The cost: an hour of old windows takes 12 s to recompute.

### False reports

| One worker could | Now |
|---|---|
| Report epoch 2^62, which blocked commits for 3 s and then became the epoch number | A number counts once its signed epoch has arrived. It delays only a starting placer, for at most 5 s |
| Keep any dead worker alive, or invent candidates | A report counts for the members of its sender's cluster |
| Count as several clients through unregistered connections | A worker's link report has its own type |
| Fail both path probes of a healthy worker | The second probe uses another prober |

A probe whose prober did not answer also counted as failed, so a leader that reached no worker evacuated a healthy cluster.
All workers share one token, so any of them can still register for a free slot. A credential for each machine was not built.

## Results

One run each, with 60 workers and 5 placers on one shared machine.

| Fault | 2e1f414 | Now |
|---|---|---|
| The root's domain slows to 300 ms stalls over 16 s; evacuation alone, before detours existed | 60 to 80% of every window lost | 0 lost, 1 epoch at 9.9 s |
| Four pauses of 1.5 s, then a partition of the root's domain | Repair after 2 s | After 0.5 s, 0 lost |
| Two of six workers advertise a host that refuses connections | Windows lost | Never admitted, 0 of 55 lost |

The 0.5 s is the timeout just after an epoch: a paused worker had rejoined at that moment.

## A domain whose queues fill

Traces of the votes showed why a narrow domain left only after 1.5 to 2.7 s. After 0.8 to 1.0 s, a majority of placers agreed that most
of it was late or had timed out. The repair still waited for the doubled timeouts of the late workers, and late answers withdrew votes.

| Change | Result |
|---|---|
| Suspects inside a mostly late group are not awaited | Removal after 0.90 to 1.16 s instead of 1.04 to 1.98, in eight simulated seeds |
| Two very late replies in a mostly late domain start an evacuation | No further gain; not kept |
| Every removed process waits for the late ones before it rejoins | One join instead of two in the namespace runs; each domain returned in one epoch on VMs |
| The rest of a partly evacuated domain does not wait for the interval between evacuations | Simulated only |

The last row follows from the second series in detours.md, where one region left first and the rest stayed for 4 s and six epochs. The first
change may make such a partial start more likely. Workers that a plain timeout removed still do not count towards their domain, so a domain
can still leave in pieces: one of three namespace runs lost 1.47 coverage-seconds that way.

## Detailed rules at 5b4ba9f

The manual stated these until it was reduced to what a user can rely on.

### Evacuation

Every link has a suspicion score: the time for which it has recently been late, less a third of all time. At 1 s it is *slow*.
A probe reply is late after 80 ms and 8 times the fleet's median, or after half of that in a cluster under suspicion. A data link is late after
250 ms by every route. A worker is slow if it is so for a majority of placers, if two of its data links are, or if one is late and two path
probes fail. A placer's dashboard is no witness.

The leader evicts the smallest worker, cluster or domain that explains the lateness, in one epoch whose cause is `evacuation`. One
timeout in a mostly late group removes all of it at once. `status` says why an eviction is withheld:

- The group is busy, or became late upon receiving the operators of an evicted group in the last minute. Its load would overload the next group too.
  The CPU time of operators' child processes does not count towards busy.
- It would take over four groups or half the fleet, or a quarter of the rest is late too. A slightly slow group stays if half as many other workers are late.
- It would shed more value than it saves.

The group returns together, by rule 4, after at least 5 s. That grows eightfold with each recent eviction, up to 8 minutes. A slightly
slow worker returns at once if operators are shed.
