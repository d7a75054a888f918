# Admin requests that arrive late, twice or together

## Problem

A paused placer resumed and executed an `undeploy` that its client had given up, which removed a later acknowledged deploy.
The compare-and-swap on the head did not help: the request simply retried on the new head. A cut-off placer also answered
reads with replaced documents.

## The version

| Option | Outcome |
|---|---|
| The epoch number | Every repair would fail a request |
| The document's digest | Deploying A, B and A again admits a delayed B |
| Recent requests in the epoch | Every worker would decode them in every failover |
| The history since the client's epoch | The first plan. Redeploying the same document commits no epoch, so a delayed `undeploy` would still remove it |
| **One key per object, compared in the commit** | Chosen. A request that changes nothing replaces the key too |

A request without a version is checked for a closed connection and a stall just before its swap. If its client gives up
after that check, the client's next change replaces the key, and the swap fails. Keys of removed objects are never deleted;
each has about 100 bytes.

The simulator's administrator now loses 10% of the replies, and delivers 30% of the attempts again up to 1.5 s later. With
versions disabled, the history checker reports the undone change.

## Repeats and restores

An independent check found that the key's single record was not enough. A retry after a later change got 412 although it had been
applied, and a repeat's report combined the original epoch with the current `shed`. The simulator's seed 10735 applied a drain twice: a
restore removed the key, which made the version of the absent object valid again.

| Option | Outcome |
|---|---|
| Search the history for the request ID | Not built: a placer's first search reads up to 5,000 keys, and requests that change nothing are absent |
| One key for each request | Not built: a batch of 50 would pass etcd's 128 operations |
| **The object's key lists its last 16 requests** | Chosen. Each names the version that it replaced, so a 412 says whether the outcome is known |
| The report inside that key | Not built: every synchronization of a replica reads these values, and a report can name 30,000 operators |
| **The report beside its epoch, written before the swap** | Chosen. It costs one put, and expires with the epoch |
| The keys in the backup | Does not help: the restored key is the one that the old request expects |
| **The version includes the epoch number of the last restore or rollback** | Chosen. A rollback is visible as a head below the loaded epoch, and the next commit records it |

The history checker now also compares what the sender was told with the epochs: a refused request must cause no change, and a report's
epoch and `shed` must be those of the change. `tests/simulation/test_safeguards.py` has a mutant for the version, the request ID and the rollback.

Two more cases appeared once the checker was stricter. A store that lost an epoch's blobs continues with a `restore` epoch that is not
behind anything, so that epoch records the rollback too. And a rollback to the current epoch is invisible: it erased the record of a request
that had changed nothing, and a request that had lost to it then applied. So such a refusal first commits an empty epoch. Without a refusal,
that rollback can still undo a request that changed nothing.

In the fault campaign, three administrators send requests over HTTP; 30% are duplicated and 30% of the replies are lost, with delays of up to 4 s.
Placers whose `find_record` finds nothing at first **passed** (`--first-seed 600 --runs 1 --faults-per-run 8 --mean-interval 6 --timing-faults 0`),
because the checker accepted a later failed request as a change's cause. With that corrected, the same history has four violations, and the unmodified placers' has none.

## Many deployments at once

`python -m benchmarks.concurrent_deployments` deploys 200 small pipelines, 50 at a time. Each figure is one run, on a
32-core host with a load average of 15 to 40.

| Step | Failed | Slowest, 3 placers | Slowest, 5 placers |
|---|---|---|---|
| 2e1f414: one solve of 1 s and one epoch each | 3 | 184 s | |
| Queued deployments share a solve, and reuse it after a lost swap | 0 | 4.9 s | 11.7 s |
| All clients send changes to one placer | 0 | 9.7 s, 12.5 s | 6.1 s, 6.7 s |
| Concurrent reads share one catch-up, and versions come from that placer too | 0 | 4.2 s, 3.7 s | 3.2 s |

The guess behind the third row, that placers competing for the head made the tail, explained only part of it. Timing each
step showed version reads waiting 8 s at another follower, each loading the same epoch by itself.

## Detailed rules at 5b4ba9f

The manual stated these until it was reduced to what a user can rely on.

### HTTP API

With `If-Match: VERSION`, a change never overrides a later one to the same object. With a unique
`Ridethrough-Request-Id` too, it takes effect at most once, even across a restore. A repeat gets the original report with `is_repeat`:
after 16 further epochs only its `epoch` and `committed`, and after 16 further requests to the object, 412. The CLI and
`AdminClient` send both. A change is refused once its connection has closed, or, without `If-Match`, if it may have waited through
a stall of 1 s. A placer that cannot confirm that it is current refuses reads, except of its status, dashboard and metrics.

Status 400 is invalid input, 401 an invalid token, 403 a missing role, 409 no valid placement, and 412 an outdated
`If-Match`. After 503, a change may have taken effect, and is safe to repeat on any placer with the same headers. With
`Ridethrough-Retry: true`, removing something absent is no error.
