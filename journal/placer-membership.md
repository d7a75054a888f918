# How do the placers change?

## Problem

A placer's identity was its position in every file. Replacing one restarted all hosts, and going from three to five needed a restore
that lost 10 windows. A replaced placer that returned had its replacement's identity: it caused 682 leader changes in 8 s, and removed
the replacement from etcd.

## Options

| Option | Verdict |
|---|---|
| etcd's member list as the record | Workers cannot read it, and it does not outlive a generation ([store-generations.md](store-generations.md)) |
| Joint consensus over two sets | One step, but every majority in the election and the evidence would need two counts |
| **The epoch names the members; one changes per epoch** | Chosen. Epochs are already signed, durable and pushed to everyone. |

The rejected options were not built. `placers apply` holds no state: each call asks for the next step, so it can be interrupted. A step
begins once the previous epoch is durable and etcd's voters match it.

## What changed along the way

- **Order.** Adding first takes three placers with one down to three of four. A placer that is down is now removed first, once its
  replacement answers, which never raises the quorum.
- **Addresses.** At first the epoch's addresses replaced a process's own. That would break a change of ports, and files that name a
  placer differently. Now a placer's file wins for the indices that it lists, and other processes add the members to their seeds.
- **One placer.** SQLite could not get a peer without a restart. Its file is also a replica, so the placer now starts etcd when an
  epoch names a second member. The first run failed because a placer could not send an epoch on a link that it had opened.
- **The earlier procedure**, a roll-out of new files, still works: a later set applies once a majority of the members' files name it.

## Results

`python -m benchmarks.maintenance replace-placers --workers-per-cluster 2`, seeds 71 and 72, at 2.04 million readings/s on 11 cores:
all five placers were replaced in 53 and 43 s, with no lost coverage. In the earlier reproduction, the returning placer now causes no
leader change. The fault campaign replaces a placer twice in each run.

## Detailed rules at 5b4ba9f

The manual stated these until it was reduced to what a user can rely on.

### Membership

A placer's `index` is its permanent identity, and each epoch names the members. Files hold only seed addresses: running
workers and clients learn the rest. Write a placer's address the same way in every file.
`placers apply` adds or removes one member per epoch, each once the previous step is
durable. A removed index is refused for good. A replica that an earlier placer left on the host is ignored, and renamed to
`store.sqlite.obsolete` once the store has an epoch.

Without `configure`, list each entry's identity in the placers' `placer_indices`. Start the new placers without
bootstrapping, then restart the others one at a time with the new files. A later set takes effect once a majority of the
members' files name it.

A single placer that stays a member gets peers only once it runs with a file that names them. With its old file, it would
continue alone after its disk was lost or rolled back.
