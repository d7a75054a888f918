# Removing the placer's tuning mechanisms

`PlacerCore` had 39 attributes, and behaviour depended on the text of an epoch's cause. It now dispatches messages, `Reconciler` chooses the
next epoch or says why not, and `Leadership` decides who should lead.

The gains below are those of [cpu-starvation.md](cpu-starvation.md),
[memory.md](memory.md) and [recovery.md](recovery.md), except the last.

| Mechanism | Gain | Decision |
|---|---|---|
| Relay interval extension | A full-size update passed on two cores | Replaced by a minimum interval of 50 ms, which 1,200 workers already had |
| Starved probe floor, second estimator, false detection count | Not measured alone | Replaced by one bound from the fleet's median |
| Commit-phase delay | 48 instead of 44 of 48 passes on two cores | Removed |
| Catalog push | None in the pass rate | Removed |
| Heap warming | 3 ms per repair | Removed |
| Descriptor pre-growth | 17 to 40 ms, once per doubling | Removed |
| Numba patching | Loading takes 0.36 to 0.41 instead of 2.8 to 3.1 CPU-seconds, in three alternating runs | **Kept**: a restarted majority has 10 s |

Afterwards `full_size_solve` passed 3 of 3 runs on a busy 32-core machine. It was not run on two cores.

The source did not shrink. The split, these removals and the new evacuation together added 1,215 lines and deleted 715.

## Each removal by itself

Each row is 2e1f414 with one mechanism switched off, under `ride_through domain --workers-per-cluster 1`: 60 workers at 2,000,000
readings/s, and crashes, pauses and partitions of the root's domain. A figure is the median recovery of the median action, from one
run on a shared 32-core machine.

| Removed | 3 cores, 9 faults | 8 cores, 6 faults |
|---|---|---|
| Nothing | 484 ms; 618 ms and 0.21 LCS when repeated last | 130 ms |
| Catalog push | Discarded: tests ran on the same cores | 139 ms |
| Descriptor pre-growth | 581 ms, 0.84 LCS | 125 ms |
| Heap warming | 591 ms | 129 ms |
| Relay interval extension | 440 ms | 169 ms |
| Starved probe floor | 348 ms | 164 ms |
| Second timeout estimator | 489 ms | 361 ms |
| Commit-phase delay | 587 ms | 267 ms |

No other run lost coverage. The times are noisy: the commit-phase delay affects only planned changes, yet its row doubled. The last four
8-core runs were a later batch without a control, so they show only that LCS stayed 0. The loss without descriptor pre-growth followed a
commit of 0.83 s, which its 40 ms cannot explain, and the control lost coverage the same way.

## Campaign seeds

Seed 9 passed in one run, with 5.0 s from injection to commit. It failed only sometimes before, so that shows no fix.

Seed 225 has two causes. The log said that the repair lacked a vote: a starting placer's grace period runs on a clock that omits its
stalls. A stalling placer now skips that period, and votes 5.3 s after its start. **The seed still fails** at 10.5 s. Meanwhile that placer's
etcd member was still waiting to start, so the store had no quorum.

With the store's redesign, and without the faults that the campaign has since gained, one run each on three cores repaired in time:
at most 5.1 s from the injection for seed 225, and 5.2 s for seed 9. Both exited 1 on the classifier's checks instead.

`--basic-faults` draws exactly the timelines of 2e1f414. 28 runs on 8-core VMs, two at a time, gave these times from injection to commit:

| Seeds | Runs | Slowest repair | Other failures |
|---|---|---|---|
| 9 and 225, basic faults | 3 each | 5.1 and 8.6 s | 1 on the classifier's checks |
| 4, 9, 225 and 302, all faults | 2 each | 5.6 s | 3 on the classifier's checks |
| 500 to 513 | 1 each | **34.6 s in 508, 18.0 s in 513**, otherwise 7.7 s | 3 on the classifier's checks, 1 at a rebalance during the partial partition |

Seed 508 had no majority. The recorder identified placers by their position in a list that shifts when one is removed, and took a waiting replacement
for ready. Seed 513 is real and **still open**: one placer was being replaced, one was slow, and two restarted one after the other, in 5.4 and 2.8 s. The checker
counts a placer from the start of its process, so consecutive restarts add up. Seed 303, with three members on three busy cores, took 11.9 s the same way.

## Repairs just after another domain's return

Two repairs on VMs had taken 2.6 and 4.9 s. In 32 simulated partitions, 0.1 to 3.9 s after another domain's heal, the slowest took 0.6 s:
the longer probe timeout just after the join. The simulated store has no elections, so this points to etcd, but does not show it.

The sequence was then repeated with real packets, in network namespaces with a round trip of 40 ms: 20 workers, and each power domain cut off for 18 s,
2 to 3.3 s after the previous one's heal.

| Cores | Partitions | Detection to commit | LCS |
|---|---|---|---|
| 12 | 12 | At most 0.52 s | 0.23, in one of them |
| 4 | 15 | Under 0.5 s, except once: **etcd committed almost nothing from a heal until 5.5 s later**, and a repair took 3 s from the fault | 8.9 in all |

After every heal on 12 cores, the returned member had no quorum for 5 s, and its supervisor restarted it. etcd replaces a stalled peer stream only after
its fixed timeouts, and the leader's send buffer is full of old messages. So for about 9 s after a heal, the next domain's failure leaves three of five
members, and any delay of one of them stops the store. The VMs' 2.6 and 4.9 s fit one and two store timeouts of 2 s, and their two placers that were not
ready fit the healed and the failed one. Their logs are gone, so this remains an inference.

A second cause was in the detector. The returning workers answered probes from the outage, which raised the probe timeout from 50 ms towards 350 ms for
several seconds. Such replies no longer count. The runs above precede that change.

## An epoch without workers

Workers ignore it and keep their replicas. The placers first remembered those in memory, in two places, and a restart of all placers then restarted every
state. The epoch now records them. Reading the previous epoch from the store was rejected: only 16 are kept, and numbers jump. Nesting the whole previous
epoch would not survive a change of the inventory, so the record names incarnations, by operator.

## Size

The goal was 1,000 fewer source lines. The 21 commits that redesigned the store and the membership, grouped the packages and removed the compatibility code
add about 160 net, and the fixes above about 50. `store/` lost about 810 lines; evidence, membership changes and machine identities, which are new,
took them back. Vulture and a search for repeated code found nothing in the control plane worth removing.

## The end of a mass failure

After a partition of the placers healed, the workers were heard again one by one. Once half were back, the mass-failure delay ended and the others were removed
at once, with primaries and their standbys. An independent check lost 17 of 38 states that way. A repair now waits for twice as long as most workers had looked
dead, up to 3.75 s, because their backoff grows with the outage. A fixed wait would delay a real repair after every brief stall.
