# Forwarding of HTTP readings

Behind a load balancer, each gateway sees a part of a source. Leaves used to unite the parts, and guessed whom to wait
for (W71, W78, H113). Now every reading goes to the owners of its shard, and one of them decides its outcome.

## Options

Only the last was built. The others were rejected by reasoning, not by measurement.

| Option | Why not |
|---|---|
| The receiving gateway sends to both owners, and acknowledges what both accept | One round trip less. But one owner can accept a reading that the other calls late, so the report depends on which row a leaf takes. |
| A primary orders the readings for a second owner, and both seal and send rows (the plan) | The sealer also seals by the clock, when timestamps are ahead. A second owner that is cut off would seal alone, so its rows need a gate too. Sealing and the leaves' work double. |
| **A primary, and a backup that only logs** | A promotion replays up to a window and a deadline of readings, and the log is limited to 16 million. |

## The model

`experiments/models/check_http_forwarding.sh` checks one source, window and reading, in about two minutes. The placer changes owners
arbitrarily, gateways skip epochs, frames and replies get lost, and a leaf counts a row from anyone. The searches use hash
compaction, and finish without an error: 6.2 million states for 2 gateways and 4 epochs, 12.2 million for 3 and 3.
Each of these removals violates the property:

| Removed | A covered window lacks or repeats an acknowledged reading, because |
|---|---|
| `REPLICA_WAIT` | The primary answers, and fails before the backup has the reading |
| `OUTPUT_COMMIT` | A row leaves, and the promoted backup accepts a further reading of that window |
| `GENERATION_CHECK` | A promoted backup acknowledges a frame of the former primary |
| `SNAPSHOT_GAP`, `SNAPSHOT_CLOSURE` | A new backup does not learn what it lacks, or what is sealed |
| `SNAPSHOT_CHECK` | A backup is promoted before its snapshot |
| `JOIN_EPOCH` | A backup skips the epoch in which it was none, and trusts its old log |
| `START_TIME`, `LEASE` | No owner survives, and the former one has accepted, or still accepts, a reading |
| `CLOSURE_WITHOUT_SURVIVOR` | The new owner accepts a reading of a window that the former one has covered |
| `DISCARD` | A demoted primary keeps an unreplicated reading, is promoted again, and acknowledges its retry |
| `IDENTITY_CHECK` | A retry counts again |

The first full model failed, and that was `DISCARD`. The plan lacked three others: join epochs, refusing readings
while no owner survives (it only left those windows uncovered), and a gate by time. A gate by operation number misses a seal by the clock.
The model does not have time, pipeline updates or other inputs. `tests/gateway/connectors/http/test_forwarding_faults.py`
runs the real cores under random faults. Seeds 0 to 299 passed before the snapshot had readings, and 0 to 149 afterwards.

## What tests then found

- **A failover reorders requests.** Each gateway sends its backlog when it gets the epoch, and the first backlog sealed the windows of
  the others. A new primary now waits for every gateway's backlog, for at most 0.1 s, and sorts them.
- **Unpairing two gateways does not survive their partition.** Both stayed primaries, and a request needs every primary, so the
  simulator lost all coverage. The placers now keep a fully connected set. That failover takes about 1 s, so it now follows an attempt [through a worker](gateway-tunnels.md).
- **A snapshot of fences alone made every rebalance a hazard.** A pause 0.16 s after a new backup had replaced a healthy one cost
  0.33 coverage-seconds. Such a snapshot now has the primary's log. After a failure it still has none: by estimate, 8 MB for each
  survivor of the reference workload would precede rows that are already late.
- **503 could no longer mean "not applied".** A request can be applied at one primary and time out at another. That is 504, so 503 keeps its meaning.

## Cost

`python -m benchmarks.ingestion.ingest http-arrow-dictionary http-json-small --duration 8 --no-archive --senders 2`, and with
`--gateways 3 --balance --clusters 12`. The three columns alternated, three times, on four cores of a busy VM. CPU time is that of all
gateways. No run lost coverage or had a wrong result.

| | 5ea35c4 | One member | Three members, balanced |
|---|---|---|---|
| Arrow at 2 million readings/s: ns per reading | 137 to 148 | 145 to 155 | 260 to 300 |
| Its requests of up to 50,000 readings: median, ms | 17 to 19 | 18 to 20 | 19 to 22 |
| Their 99th percentile, ms | 34 to 41 | 35 to 37 | 33 to 50 |
| JSON at 1,000 requests/s of one reading: µs per request | 311 to 370 | 406 to 435 | 710 to 861 |
| Median, ms, with 32 concurrent requests | 8 to 10 | 11 | 8 to 11 |

So the reference rate takes a fifth of a core on each of three members. Small requests cost a lone member about a quarter more
than before; that was not profiled.

## A sender to two members without `?redundant=true`

In `redundant_gateway_return_loses_windows`, two gateways get every reading at about 78% of a core each, and one crashes and returns.

| Sender | Million readings/s | Lost coverage-seconds in 55 s |
|---|---|---|
| As released | 4.12 | 24.1 |
| As released, with a hash join for repeated bodies, and answers from the backup's log | 4.16 | 36.3 |
| The same, calibrated to 60% | 3.66 | 0 |
| `?redundant=true` | 4.16 | 0 |

These are single runs on a machine with a load average of 25 to 120. No result was wrong. After the return, the survivor is the primary of
every shard for 7 s, and also replicates and receives the other's copies. It saturates and sheds, which saves little, because both
gateways still decode every request. The guess that sorting the repeated readings kept it overloaded was wrong, or not the whole cause.
[H111](bugs/H111-redundant-gateways-stay-overloaded.md) has the causes that were found later.

## Open

- Only a primary sheds, and no whole client, so several members bear an overload worse than one gateway.
- If only placers that do not lead hear the gateways, their reports of a partition take no effect.

## Detailed rules at 5b4ba9f

The manual stated these until it was reduced to what a user can rely on.

### Load balancers

Put the members behind any load balancer, with `/healthz` as its health check. A member forwards each
reading to the *primary* of its source's shard, which decides its outcome. The sender is answered once the shard's *backup*
has logged the accepted readings. When the primary fails, the backup replays its log, so no window is lost.

- While an owner is unreachable, its requests wait until an epoch replaces it. After the pipeline's deadline, but between 1 and
  10 s, they get 504. Without placers, that lasts until the owner returns, and holds for every shard: the placers may have
  given them to that owner, beyond a partition.
- A primary sends a window once most placers, or all other members, have confirmed that it still has the shard. Without placers, it accepts
  readings only while those members confirm that. If you replace *all* members during a partition, stop the former ones first.
- Two members that cannot reach each other forward through a worker after about 0.2 s. If that fails too, one gives up its shards.
- A gateway that is cut off answers 503. A paused one cannot answer, so give requests a timeout of under half the deadline.
- Send a source's next request after the answer to the previous one. Otherwise a later request can overtake a delayed one by
  more than `allowed_lateness_ms`, and make it `late`.
- A replay delays requests by about 0.1 s for each million readings in windows that are not due, also when a shard moves.
- A request gets 503 while over 8 million readings wait at its gateway for their owners.
- A request costs a frame to each primary, and one from there to each backup. Requests with neighbouring sources of the
  pipeline's source list need the fewest.

With a deadline of a few round trips, keep connections open, also after a timeout: a new one needs several for its handshakes and its TCP window.

A failover takes 0.1 s after a crash, and about 0.1 s more than the failure timeout after a pause or a partition.
A shorter deadline loses those windows, unless senders use `?redundant=true`. A failover also does not cover:

| Windows | When |
|---|---|
| Those that had readings when the backup replaced a failed owner, or was the first peer of the primary | The primary fails before it has delivered them |
| Those with readings that the backup has dropped | It holds over 16 million readings of a pipeline's open windows |
| Those of a source up to a `future` reading, or up to `max_lead_ms` after it was last `shed` | Always |
| All until 1 s + `max_lead_ms` after the epoch. Their readings are `late`. | Both owners fail, or an undeployed pipeline is deployed again; that epoch is then the undeployment |

Gateways that are no members, such as those with a file of an earlier version, can share a load balancer too. The first to receive a
source owns it, and the others forward its readings through a worker. An owner has no backup. When it is unreachable for 0.7 s, the others
claim its sources, and no window is covered until 1 s + `max_lead_ms` after that; without placers, the readings are `not_owner`.
Members and other gateways do not forward to each other, so never put both kinds behind one load balancer.

### Restarts

A member's restart costs no window if its shards have backups. The rest of this section concerns a member without one, a gateway
that is no member, and redundant requests.

Accepted readings are held in memory. So a window counts only if it began after the gateway's start and the pipeline's
deployment, the gateway saw a watermark, or a reading of each metric, at or before its start, and no predecessor accepted an early
reading for it. A member refuses the readings of the windows that began before it joined as `late`. A Kafka input instead
rebuilds the open windows.

The record of early readings is a file in `$STATE_DIRECTORY`, or else the temporary directory; before moving a gateway's address
to another host, wait `max_lead_ms`. While the file cannot be created, a request with an early reading gets 503, or 504 if other
gateways have applied a part. If it cannot be read, the windows within `max_lead_ms` of the start do not count.
