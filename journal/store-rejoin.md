# When may a restarted etcd member vote?

Superseded by [store-generations.md](store-generations.md).

## Problem

Raft assumes that a member remembers its votes and the entries that it acknowledged. An empty or old disk breaks that,
and etcd does not notice. `test_acknowledged_write_is_lost_without_the_safeguard` shows it: members 0, 1 and 2
acknowledge a write, 2 gets an old disk, and 2, 3 and 4 elect a leader without the write.

## With a live quorum and an intact disk: a barrier

At first every restarted member took a new identity, as in the next section. In the soak a member discarded an intact disk
while one peer was paused, a second peer was partitioned 0.2 s later, and three connected placers had two votes for 16 s.

| Option | Why it fails |
|---|---|
| Keep the old directory until the old identity is removed | Between the removal and the promotion, the machine has no voting identity |
| Promote first, then remove | Six voters need four votes, so the machine would have to run both identities |
| Take a new identity only while all peers respond | Two faults in the same interval have the same effect |
| Trust the seal and start | A block-level rollback keeps the seal, and a linearizable read does not prove that a quorum stores a write |

These were rejected by argument and not built. Every change of identity has such an interval, so an intact disk now keeps
its identity (`resume.py`). The procedure assumes that the disk was rolled back undetectably:

1. While its etcd is stopped, the member has the others commit a *barrier*, an entry without effect, in some term T. A
   majority Q that excludes the member now stores every acknowledged write, so its forgotten acknowledgements do not matter.
2. It checks that its identity is still a voter at its URL, and that its log is not ahead of the barrier.
3. It appends a hard state to its log, with at least term T and a vote cast. It cannot vote twice in a term up to T.
4. It starts. An election after T needs a vote from Q, which only a candidate with the barrier gets. That candidate's
   campaign began after the member had stopped, so no forgotten vote can count for it.

The member may therefore vote before it has caught up, but its vote can elect only a log that has every acknowledged write.
Liveness requires that: if the quorum disappears now, it is the third voter, and an old disk looks like an intact one.
Empty, copied and corrupt disks still catch up first. If the leader remembers a later position than the disk has, etcd
panics and the member becomes a learner.

| The quorum disappears | Result |
|---|---|
| Before the barrier commits | The disk is unchanged. The call times out in 1 s, and a cold start follows after `cold_start_timeout_ms`. |
| After the barrier | etcd starts as a voter and completes the quorum |
| With the member itself, at any step | The directory is a sealed voter's throughout, so it counts in a cold start |

`test_resume.py` pauses a second peer after each of three steps and requires a commit in 10 s. Two of the three cases fail
on the previous code. `store_faults` with seeds 7, 8 and 9 had 1,043 member faults and lost none of 4,869 acknowledged
writes; the slowest first commits took 1.5, 1.9 and 3.7 s, on four cores shared with other tests. A one-off run under writes
upgraded five supervisors of the previous release one at a time, cold-started a mixed cluster, and downgraded it again.

### Logs from another history

Discarding every disk had a second benefit. After a restore, or after the undetectable rollback described below, an absent
member holds writes that the cluster does not have, under a valid identity. It must not serve them. Two measures make Raft
see the conflict, so that the member never catches up and becomes a learner after two start timeouts:

| Measure | Without it, in `test_resume.py` |
|---|---|
| A cold start raises the term to a value that no other history uses | Both histories use the same term and index. The member served the lost key in 2 of 3 cases. |
| The commit index is raised to the database's applied index, because etcd does not sync the former | Raft overwrites the entry and the database keeps its effect: 1 of 3 cases |

A member that was only paused passes through no start. With a commit index ahead of the new leader's log, it served its
own history indefinitely, in the previous release too. Now each voter compares its applied term with one peer's every
second. If it has a leader, is in an earlier term and commits nothing for 3 s, it restarts and meets the checks above.
Until then the leader counts its commit index as an acknowledgement. [store-histories.md](store-histories.md) covers
restores, and such logs in a cold start.

## With a live quorum and any other disk: a new identity

An identity that has never voted or acknowledged has nothing to forget, whatever happened to the disk. The member
moves its old identity to an unused URL, adds a learner, catches up, and swaps the two.

- "Remove, then add" is simpler, but two members that restart together would leave three voters. etcd admits one learner
  at a time, so adding the learner first is a lock for free. The swap removes first at five voters and promotes first at
  four, so the quorum stays three.
- A member that dies as a learner holds that lock; the next one removes it after 4 s. If the first was only paused, exactly
  between listing the members and removing its old identity, there can briefly be three voters. etcd has no conditional
  membership change. Each step is still a valid Raft change, so only redundancy suffers.
- Rejected from the source: add the learner at a placeholder URL and update it later. In 3.4.23 `MemberUpdate` builds the
  member from its ID and URLs alone, without the learner flag.

## Without a live quorum

Take five members. An acknowledged write is on three disks. Call a member *faulty* if it is absent or its disk lost data.

1. With at most two faulty members, some present member has the write, and so the present log with the greatest (term,
   index) has it.
2. That is not enough, because Raft needs only three votes, and one old and two lagging disks supply them. So the members
   compare logs while etcd is stopped, and **exactly three** run, including the greatest log. A winner then needs every
   vote, so its log is at least that great. Voters that are still running count among the three. If the three greatest logs
   are equal, every member with that log may start, which is the usual case after a power loss.
3. The rest see a live quorum, proved by a linearizable read, and join it as above.

With three or more faulty members it depends on what can be detected. Empty, copied and corrupt disks can, and then nobody
votes until three intact disks are present; any three intersect the three that acknowledged. If all five are present and
three or more are copies (the whole deployment was moved), no better data exists, and they start.

One case remains: an undetectable rollback, with enough members absent that three are faulty. Every present member sees
exactly what it sees in "a majority restarts while a minority stays down", which has to recover unattended. No protocol
can separate the two. We wait 3 s for the absent members and then choose availability; workers that hold a higher epoch are
the second defence. `test_cold_start.py` enumerates all states and confirms that this is the only unsafe one.

**Detecting a copy.** No copying tool can set a file's change time, so the state file records the inode number and change
time of an empty seal file. The seal is renewed as the log grows; otherwise `rsync` would skip it and restore the rest.
The bootstrap mark is the same seal, so a restored pre-start image does not bootstrap.

**Where logs are compared.** etcd serves no client before it has a quorum, and votes as soon as it runs. So the supervisor
reads the log itself and answers on etcd's client port. That needs no further port or certificate.

## What failed

| Observation | Cause | Change | Effect by itself |
|---|---|---|---|
| Bootstrapping five members took 1.6 to 4.7 s | etcd queries each peer in turn before it creates a log, and peers that are starting do not answer. A joining member blocks on a paused peer likewise. | The supervisor writes the first log segment (`wal.py`), so etcd always takes its restart path | 0.5 to 1.1 s, and rejoin works with a paused peer. The cost is a dependency on etcd's log format. |
| A member with a corrupt log entry started and voted | Wrong guess: that etcd exits on a checksum error. If the record has an all-zero sector, etcd takes it for a torn write and truncates the log. | Verify the checksums before reporting a position | The member reports the valid prefix, as not intact |
| Rejoin: median 0.49 s, 90th percentile 5.6 s | etcd serves once it applies its own announcement, and logged that this timed out. Our reading is that the entry arrived inside the snapshot. | Restart a learner that has a snapshot and does not serve | Median 0.39 s, worst of 30 0.78 s |
| Random faults: first commit after 3.5 to 7.6 s at the 90th percentile | One of the three selected members crashed, and the other two stayed unreachable for the 8 s start timeout | 3 s for a cold start, doubling | 3.1 to 4.1 s. The worst case did not improve (10.7 s, then 11.9 s). |

`python -m benchmarks.store_faults` crashes and pauses members during each other's recovery, with up to two empty, copied
or rolled-back disks per round. Seven runs of 40 rounds (seeds 1 to 4 before the last change; 1, 5 and 6 after it) had
2,405 member faults and 17,315 acknowledged writes. None was lost, and every round ended with five voters.

## Members that are starting

etcd serves nothing until it has a quorum. In traces of the slow rounds, a member that restarted during a cold start took
its running partners for absent, and waited for their start timeout or for `cold_start_timeout_ms`. Now a supervisor sends
its report to its peers until its etcd serves, and so does a learner's.

The argument above is unchanged. A starting member counts among the three, like a running voter, and the others are the
greatest remaining logs. While a member runs on a copied disk and another is absent, nobody joins it. `test_cold_start.py`
enumerates these states too.

| Version | Seeds | First commit, 90th percentile | Worst |
|---|---|---|---|
| Before | 1, 5 | 2.4, 2.7 s | 3.5 s; the 11.9 s did not recur |
| Reports from starting members, a separate timeout for the promotion, and an unlimited keep-alive | 1, 5, 5 | 1.3 s, none, 1.1 s | 14.7 s, over 60 s, 2.0 s |
| Also closing connections that outlive the discovery server | 1, 5, 6 | 0.7, 0.9, 0.6 s | 1.04 s |

In the second row every member voted, yet nothing was committed. aiohttp's shutdown misses a connection that is in its TLS
handshake, so the stopped discovery server went on answering 404 on it, and the client reused it. `test_discovery.py`
reproduces the surviving connection; that it caused those stalls is inferred, because the instrumented run had none. The
defect predates the longer keep-alive and may explain the 11.9 s. The last row had 981 member faults and lost none of 10,287
acknowledged writes.

With real placers on 4 cores, one run each, the next repair was committed 3.9 s after all five restarted: 1.7 s to start the
process, 0.8 s for etcd and 1.3 s in the placers. With only three restarted it took 5.9 s, of which 3 s is
`cold_start_timeout_ms`.

On saturated cores, four campaign runs exceeded the 10 s limit (up to 22.1 s). One cause was the 3 s start timeout: it stopped
a member just before its partners ran, and each new attempt waited for the absent members again. On an intact disk the
timeout now begins once a quorum is live, or after 6 s. A selection that can never form a quorum therefore lasts 9 s
instead of 3 s. The other causes remain: 3.5 to 8 s of process start-up there, and `cold_start_timeout_ms`.

## One wait for absent members

In campaign seed 9, operators stayed on down workers for 13.7 s. A restarted member waited 3 s beside two starting partners,
which reached their start timeout 0.2 s before it started, and then waited 3 s themselves.

| Option | Verdict |
|---|---|
| Report how long each member has been absent | Two lagging members could use up the wait alone, and a rolled-back member that boots first would start with them |
| Skip the wait whenever a partner is starting | The member with the greatest log may just have crashed, and nobody has waited for it |
| **A starting member reports the greatest log of its comparison.** A plan with such a log needs no wait. | Chosen |
| **A waiting member reports how long a start has been possible.** Its peers continue that wait. | Chosen. The wait used to begin with any majority, even of empty disks. |
| Extend the start timeout when a partner appears | Not needed: a stopped member takes over its partner's wait too. A crash loop could prolong a selection that forms no quorum. |

The rejected options were not built. A member probes each peer once, for at most 1 s, before it treats any as absent.

Seed 9 now passes, in 5.0 and 5.8 s from the injection in two runs. Seeds 5, 7 and 11 took 5.3, 4.8 and 7.9 s, against 8.7,
9.6 and 8.6 s before. The new seeds 21 to 25 took at most 7.5 s. These are single runs, three at a time on eight cores, and
the two changes were not measured separately. The seed later failed on slower machines: [placer-restarts.md](placer-restarts.md).

## Known costs

- A learner counts as faulty until it is promoted. If the quorum is lost in between, it stays faulty until an absent member
  returns. An intact disk of the current history still takes that path in four cases: the placer runs the previous release;
  its peer URL changed; etcd alone exits between its launch and the `voter` state; or two consecutive resumes, each after a
  barrier, do not serve within 3 s and 6 s. The last needs a slow snapshot transfer, or a fault in both starts.
- In those cases, a member that moved its old identity and then lost the quorum cannot be dialled by its peers. If it is
  needed for a cold start, it may have to wait for an absent member. No run tests this.
- The previous release does not randomize the term. If its members alone begin another history, and an absent member then
  returns with this release, that member may keep a lost write.
- The supervisor depends on the formats of etcd's log and, for one value, of its database. Tests compare both with etcd.
- A slow member that has extended its election timeout may keep the leadership and slow every commit. That is our reading of
  one failure of `test_slow_member_that_requests_leadership_does_not_block_commits` on two saturated cores.
- Only the log has checksums. A flipped bit in the database file goes unnoticed in a cold start.
- The tests kill processes; they do not drop unsynced writes.
