# Which history does a cold start continue?

Superseded by [store-generations.md](store-generations.md).

## Problem

A restore, or a cold start on an undetectably rolled-back disk ([store-rejoin.md](store-rejoin.md)), begins a new history.
Absent members keep the *abandoned* one. Both had the same cluster ID, so a later cold start took the log with the greatest
(term, index). With two abandoned disks among five, it lost every write of the current history, or stayed unavailable.

## Options

| Option | Verdict |
|---|---|
| A generation counter, increased at each cold start or restore | The abandoned history can have more cold starts than the new members know of, and a backup predates them too |
| A generation that the operator supplies | A mistake loses data, and a rollback has no operator |
| The time as the generation, alone | Safety would depend on clocks. Kept as the last measure below. |
| A new cluster ID at every cold start | Every log would be rewritten, and a member that missed one could not complete a quorum |
| A list of all cold starts, stored as a key | Covers truncated logs, but not existing directories, running members or writes before the key's commit |
| Removing absent members after a cold start | Fences running members, but leaves three voters after every ordinary restart of a majority |
| **A random cluster ID per bootstrap, and a comparison of committed entries** | Chosen |

The rejected options were not built. The chosen one needs no order between histories. A history that acknowledged a write is
on a majority of the disks, and a member never returns to an abandoned history. So **if a quorum never combines two
histories, only the current one can have a quorum.** An abandoned disk counts like an empty one.

## Restore: the cluster ID

Each bootstrapped directory draws a random ID. A *founder* is a member with an intact disk and no leader's entry. It has
acknowledged nothing, so it may change its ID. It does so in two cases, and keeps its term and vote:

- A quorum of the members are founders, so no existing history has a quorum of disks. They take a starting founder's ID,
  or else the greatest. With a founder of an earlier release, they take the ID that it derives from the configuration.
- A live quorum has committed a barrier, as in any resume.

Founders with different views may choose different IDs. That costs a start timeout and no safety: etcd rejects peers with
another cluster ID, a commit fixes the ID on a majority, and no other ID can then reach a quorum. This holds for stopped,
paused and partitioned members of any release, with any clocks. Member IDs are derived as before.

A restore to more members is the exception to the majority argument: two of three previous members are a live quorum and a
minority of five. So a member with a log joins another cluster only if a majority of its own configuration belongs to it.

## Rollback: committed entries

In one history, the greatest log of an intact quorum holds every committed entry. A report now has the log's last 1,000
terms with their index ranges, and its last committed (term, index). Terms never decrease along a log, so a log
*contradicts* the committed entry (t, i) if it has a greater term at or before i, or a smaller one at or after i. A running
voter's status supplies the same for its last applied entry.

Each log defines a group: itself, and the logs that are not greater and that it does not contradict. The selection of
store-rejoin.md runs on the largest group. Without a conflict that is every member, so nothing changes and earlier releases
select the same members. With a conflict:

1. The cold start that began the current history used a term that the abandoned one lacks. A member serves only after a
   commit in that term, and later entries carry the commit index to disk.
2. So each member that acknowledged a later write has a committed entry that the abandoned log lacks. If that log is
   greater and still covers the index, or ends before it, it contradicts the entry, and its group is a minority.
3. If the abandoned log is smaller, those members refuse it their votes.
4. Copies do not count, since one may have replaced a current disk with an abandoned one. Nobody starts while an excluded
   member with a greater log runs, since Raft could elect it.

A cold start also raises the term to the time in microseconds, and by a random amount if the term is already above that. With
ordered clocks the abandoned log is therefore always the smaller, and step 3 alone suffices. That covers what the comparison
cannot see:

- The abandoned member's etcd kept running, so no supervisor selects it.
- Its reported terms begin after the committed index, because of a purged segment, a snapshot or 1,000 elections.
- The current members stopped before any of them stored a commit index of the new term.

Each of these loses data only if the rollback limit was reached, the abandoned history had a cold start whose term no new
member remembers, and that term is above the clocks. If the abandoned members run with the greater term, the store may
instead wait until they are restarted. A second undetectable rollback can make the two histories symmetric: two disks
each, and one with their common prefix. No comparison can decide that, and the later term wins.

## Results

| Check | Previous code | Now |
|---|---|---|
| `test_histories.py`, 10 cases with an abandoned history on real etcd; in 8 its term is above any clock's | 10 fail | 10 pass |
| `test_cold_start.py`: every combination of disks and of absent, stopped, starting and running members, for 7 abandoned logs | | Only a log with the write is electable |
| 160 cold starts of five members: median time to the first commit, in two runs | 0.92, 0.94 s | 0.97, 0.98 s |
| The same: starts in which a member missed its 3 s start timeout, without delaying the commit | 4 | 5 |
| `store_faults`, seeds 21 to 23: 1,051 member faults | | None of 5,982 writes lost, no conflict reported, slowest first commit 1.4 s |

One-off runs under writes bootstrapped old, new and mixed clusters, upgraded and downgraded them one member at a time, and
cold-started them mixed. With the previous release, 4 of 4 passed. With the one before, 12 of 13 passed; in the other, a
member that had been *downgraded* did not answer the probe for 60 s. That run kept no logs, and 60 more such restarts did not
reproduce it. The surviving discovery connection of that release (store-rejoin.md) would explain it.

## Known costs

- A bootstrapped member that has never reached the others no longer completes their quorum. It cannot be told from the first
  member of a restore.
- Bootstrapping a majority founds a new store even if the others are present with data. They keep that data in a renamed
  directory.
- A restore by an earlier release reused the cluster ID, so only the rollback measures apply to it. A member of an earlier
  release reports no history and conflicts with none.
