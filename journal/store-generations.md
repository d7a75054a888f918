# How does the store survive a rolled-back disk, with etcd's public interfaces only?

## Problem

The first design ([store-rejoin.md](store-rejoin.md), [store-histories.md](store-histories.md)) wrote etcd's log, parsed its
database and set Raft terms from the clock. It made etcd 3.6 panic and could not start 3.7. It also lost an acknowledged
deployment: one of three disks was rolled back, the intact one was absent for longer than a 3 s timeout, and the
other two continued. A rollback takes the whole data directory, so nothing on the disk can reveal it.

## Options for restarting without a quorum

| Option | Verdict |
|---|---|
| Restart etcd on the old disks | With two stale disks of three, 11 of 16 trials lost a write |
| `--force-new-cluster` on the latest disk | Lost the last acknowledged write in 10 of 10 trials, and keeps the cluster ID, so returning members form a second quorum |
| `snapshot restore` of the database | Ignores the log: up to all 20 recent writes lost |
| Always wait for every placer | Safe, but a majority could not restart while one domain is down |
| **etcd always starts empty; placers keep replicas and found a new cluster** | Chosen |

The first three figures are from experiments with etcd alone, before this design; the fourth option was not built. If no Raft identity
runs twice, no vote can be forgotten. A generation has a voter for every placer, and a placer runs one member at a time, so a majority
of founders leaves no quorum to any earlier generation. Each request also compares a generation key. Absent members get a Unix
socket URL that refuses at once, which is how a member joins beside a paused peer without the hand-written log.

## The evidence rule

A majority of old disks looks like a majority that restarted, so disks alone cannot decide. Relays are a second record, which a
restart erases and nothing rolls back. A change is acknowledged once a majority of replicas and the relays of half of the clusters
hold it. A generation commits once it has heard every disk, or relays in more than half of the clusters.

`tests/simulation/test_lost_disks.py` runs the production cores over a model of generations. In 400 schedules of 12 actions no
acknowledged change was lost. Three exceeded the limit on epochs, because concurrent requests superseded each other's preparation;
that was a defect of the handover. Without the wait for evidence, the random schedules find a loss. Without the relays'
confirmation, 60 schedules found none, so that half has a scripted schedule.

Remaining holes, none of which a schedule has produced:

- A relay that was replaced while cut off still counts if the disks are rolled back to an epoch that names it.
- Two generations in a row that start from the same epoch skip to the same number. The first one's epochs would have to miss a
  majority of the disks and of the relays, and reappear later.

## What failed

| Observation | Cause | Change and effect |
|---|---|---|
| Slow disks: fewer than 40 acknowledged commits in 60 s | Saving an epoch took about seven linearizable reads in sequence | One atomic listing, then the values. That alone did not pass: the test's writer also had to commit without waiting, as repairs do. |
| With 5,000 history entries, an empty replica took 53 s and each epoch 46 ms of the event loop (three saturated cores, one run) | One request per key, and a listing of all keys | History is copied by ranges: 5.7 s and 6 ms. Refilling etcd fell from 12.7 to 4.5 s. |
| `status` once showed the rolled-back epoch | The request's own read loaded it after the check | Check after the read |
| Five idle placers used 0.39 cores, and their etcd 0.35 | Eight requests a second each | Member list and replica every 5 s unless something changed: 0.30 and 0.27 (one run each) |
| A campaign run never recovered | A placer's disk was destroyed while most relays restarted | The wait is right, because placers cannot know that. The campaign now runs `placers proceed`. |

## What was removed

Log and database parsing, seals, the discovery server, history comparison and the cold-start timeout. Compaction is now etcd's own, and a
generation that exceeds its quota is replaced, so defragmentation and alarm handling went too. The client's poll for a new Raft leader
went as well: [store-failover.md](store-failover.md) has its numbers.

## Costs

- Every restart of a placer is a learner's join, so a restart with two of five down founds a generation.
- `python -m benchmarks.store_faults --seed 31 --rounds 15` on three cores: 116 member faults lost none of 338 acknowledged writes. The
  first acknowledgement after a round's last restart took 2.4 s (worst 5.6 s). The first design needed at most 1.4 s on four cores.
- Changes are refused while most clusters are unreachable, and epoch numbers jump.
- The tests kill processes; they do not drop unsynced writes.

## Reads went through the Raft log

Every request was first nested in a transaction that compares the generation. etcd treats a transaction as read-only only if each
of its operations is a range, so every read and poll was synced and executed on all members. The slow-disk test and the full-size
deployment on two cores failed. Only a compare-and-swap is nested now.

## Waits that the evidence did not require

| Observation | Cause | Change and effect |
|---|---|---|
| Campaign seed 9 committed nothing for 85 s and lost 82 coverage-seconds | Half of the clusters had restarted, and overlapping faults rarely left all five placers up at once | A disk counts once it was heard in the generation, because its placer can save only that generation's epochs afterwards. Three runs on 8-core VMs then lost 19 to 27. The first run had three cores, so the hardware may explain part of that. |
| In a scripted schedule, three placers waited forever | They had heard of an epoch that only a failed placer's disk held | Relays in most clusters prove that it was not acknowledged, so it is superseded after 3 s |
| A majority restarted during a deployment, and nothing was committed for the remaining 18 s | Only the leader's memory held the epoch and its blobs, and nothing wrote them back | The leader commits its successor after 3 s |

Not built: trusting the disks of a majority that has not restarted. It would help only when etcd itself restarts while most relays are down.

## The election timeout

Five of 28 campaign runs raised it to 400 ms without a slow disk, and it then stays raised. A member now suspects the disks only if it heard the
same placers throughout its time without a quorum. The campaign was not repeated often enough to measure that.

With slow disks, a raised timeout was lost whenever another placer proposed the next generation. The founders' longest timeout now applies. The
slow-disk test took 62 to 95 s in six runs before, and 52 to 68 s in six runs after.

A joining member's etcd exited with status 1 about once per campaign run. In the one case that was traced, a live peer had restored its URL, which the
joiner had taken for absent. The retry costs about 1.5 s, and was left as it is.

## Detailed rules at 5b4ba9f

The manual stated these until it was reduced to what a user can rely on.

### Restarts

etcd lets a member with an old disk vote, and a rolled-back disk looks like an intact one. So etcd always starts empty, and
each placer keeps its own copy of the store, the *replica*, in `store.sqlite`. Its values have checksums. A corrupt replica
is renamed and refilled, and a single placer refuses to start if its latest epoch is damaged.

| The other placers | A starting placer |
|---|---|
| Have a quorum | Joins etcd as a learner, catches up, and then votes |
| Have none | Waits for a majority. They found a new etcd cluster, a *generation*, and fill it from the latest replica. |

An epoch that names a new pipeline version or inventory is distributed only once a majority of the replicas have saved it.
Until then no epoch follows it, not even a repair. Any other epoch is distributed as soon as it is committed. A placer that
restarts serves the latest epoch of its replica at once, so that one is lost if no other disk has it yet and this disk then fails.

An admin change is acknowledged once a majority of the replicas and the relays of at least half of the clusters hold it.
While fewer are reachable, changes are refused; repairs continue. A new generation commits nothing until it has one of two
proofs that no acknowledged change is missing:

- every placer's replica, or
- reports from relays in more than half of the clusters. A worker that has restarted is no relay.

So a restart of all placers, or of a majority while the fleet runs, needs no manual step. No timeout replaces the proof.
Until then the placers are not ready, and `status` fails with what they await:

```
error: waiting for placers 0, whose disks may hold epoch 42. If they are lost for good, run `ridethrough placers proceed`, ...
```

`ridethrough placers proceed` is the one override, for these waits and for refused changes. It may lose what only absent
placers hold, so check `history` afterwards. It ends when the relays return, or when the placer or its store restarts, because
the placer may have been replaced meanwhile. Remove clusters that are lost for good from the inventory, and none is needed again.

SQLite and external etcd need those relays too, because the workers may have moved to a backup that was restored at another
address. They do without them if every worker that is down refuses a connection, as a stopped process's host does; at most
128 are tried. Clusters that never had a worker do not count. Stop a replaced placer if half of the
others stay with it, or if a firewall rejects its connections. Running clients drop it; those that start need their new files.

A placer whose shutdown would leave the next generation one relay short waits up to 10 s for that relay. An epoch that only
the workers hold is adopted if its documents are stored, and `history` may then show a `restore` after it. For that case an
epoch carries the last 16 history entries, within 8 KiB, each with its moves if those take at most 1 KiB. The requesters'
token names and addresses are encrypted with a key that is derived from the placers' token; actions and request IDs are not.
An entry that is recovered after a rotation of that token shows its requester as `unknown`. Other entries, moves and
requesters reappear when a replica that has them returns. An epoch that an earlier release stored has its requesters in
plaintext, and the first epoch after the upgrade removes them.

A new generation, a restore and a single placer's restart continue the epoch numbers at Unix time in milliseconds, and at
least 1,000 higher. That passes any epoch that an absent process or disk holds, unless a placer's clock was ahead at an earlier
such event or is behind now. Never resume a placer from a memory snapshot.

| `store_state` | Meaning |
|---|---|
| `stopped` | etcd failed, or the placer is not a member. The log says why. |
| `waiting` | For a quorum or a majority |
| `starting`, `learner` | Founding a generation; catching up |
| `voter` | Caught up |
