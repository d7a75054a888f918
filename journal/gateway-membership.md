# Gateways as members, and their HTTP shards

## Problem

The placers did not know the gateways. None was replaced, the what-if table rated the only gateway's domain at 0% while
its loss cost 100%, and behind a load balancer no gateway knew whether it had all of a source's readings. Forwarding each
reading to an owner needs three things from the control plane: who is up, who owns what, and a bound on how long a
deposed owner can go on acknowledging.

All figures are from one machine with a load average of 20 to 30 from other work, on 3 or 4 of its cores.

## Failure detection

Workers are judged through relays and probes, because there are thousands. Gateways are few, so each sends a heartbeat to
every placer every 50 ms, and the placers' existing majority vote carries two more sets.

| Question | Options | Choice |
|---|---|---|
| Timeout | Fixed; following the heartbeats' gaps | Twice the longest recent gap, from 0.3 to 1 s. A heartbeat waits for the event loop. A thread would also keep a hung gateway in the cluster. |
| A domain's failure | The gateway's own timeout; the workers' verdict | If every worker of its cluster has failed, 0.1 s of silence suffices. The vote then travels with the workers', and one epoch removes both. |
| Flapping | A limit on epochs; a backoff for each name | 0.25 s × (2^failures − 1), up to 30 s, with a half-life of 60 s |
| A gateway that nobody can replace | Keep it `up`; drop its shards; mark it `down` and keep its shards | The last. `status` is true, and a false eviction of the only gateway, or the placers' isolation, costs nothing. |

`python benchmarks/ingestion/gateway_detection.py`, with 3 placers on etcd, 5 gateways, no readings and 5 faults of each
kind, times the injection to a client's receipt of the epoch:

| Fault | Median, maximum | In the workers' repair |
|---|---|---|
| A gateway crashes | 92, 107 ms | |
| It pauses | 323, 354 ms | |
| It is cut off | 332, 344 ms | |
| Its cluster crashes | 149, 166 ms | 0 of 5 |
| Its cluster pauses | 130, 171 ms | 5 of 5 |
| Its cluster is cut off | 154, 334 ms | 4 of 5 |

The run before it, on one core more, had medians of 65 and 70 ms for the crashes. In a crash the workers' repair is committed
before the gateway's closed links are agreed on, 4 to 27 ms earlier in three traced cases, so the gateway gets its own
epoch. Making the repair wait for a gateway that may be alive was not tried: it would delay every operator.

False evictions, with `scenario --ingest http` and 40,000 sources:

| Load | Gateways | Evictions without a fault |
|---|---|---|
| 2.04 million readings/s for 70 s, with a stop, a pause, their returns and a drain (LCS 0) | 3, using 0.62 cores | 0 |
| 6.1 million for 40 s (LCS 0) | 2, using 1.0 cores | 0 |
| 3 million for 120 s, every process on one core that other work also used. No result arrived at all. | 3 | 5, in 3 epochs |

### At a short deadline

HTTP answers wait for the epoch, so 0.3 s of silence lost two to three windows of 100 ms. A false alarm is expensive only if it leaves a shard without an owner
that has its open windows, which costs `max_lead_ms`. So the least timeout is 40% of the deadline, but 0.1 s or more, only while the other owners of all of a
member's shards respond and it has been heard since their last change. The wait for suspected workers shrinks by the same factor.

`python -m benchmarks.ingestion.gateway_failover ACTION TARGET`: 100 ms windows, a 250 ms deadline, 20 ms round trips, 5 placers, 3 gateways, a standby epoch and
50,000 readings/s. Each cell has nine faults, on six cores of an otherwise idle VM. No result was wrong.

| Fault | Mean LCS and its range, before | After | Median ms until the epoch, before; after |
|---|---|---|---|
| A gateway pauses | 0.18 (0.13 to 0.23) | 0.09 (0 to 0.23) | 349; 153 |
| Its power domain pauses | 0.27 (0.21 to 0.37) | 0.15 (0.02 to 0.32) | 433; 175 |
| It is cut off | 0.35 (0.30 to 0.46) | 0.17 (0.04 to 0.34) | 443; 202 |
| It crashes | 0.07 (0 to 0.19) | 0.06 (0 to 0.17) | 154; 151 |

The target of 0.1 for each fault is missed. The first fault of each run cost 0.02 to 0.16. The others meet the rebalance after the previous return, and in a
traced run a planned step followed the failover by 0.26 s. Steps now wait for a second after a removal; the table precedes that.

At full size, a healthy member was then removed 0.4 s after a repair, and another without a fault. A silence that begins within 0.5 s after any epoch now keeps the
longer timeout, because the epoch's own work probably causes it. That was not measured again at full size. With both changes, one further run of three
faults each cost 0.04, 0.05 and 0.10 for a paused gateway, 0.06, 0.16 and 0.07 for a paused domain, and 0.17, 0.26 and 0.05 for a partition.

## The lease

A gateway may acknowledge for 1 s from the *sending* of a ping that a majority of the placers have answered. A placer sends
its epoch ahead of the answer. Placers alone would stop ingestion during their outage, so a majority of the three watched
relays renews it too. Any one relay would not do: a domain that is cut off contains relays.

The first design put the lease into a reply to each heartbeat. Gateways that are no members need a lease as well and send no
heartbeats, so pings replaced it.

**What remains.** If a gateway and two of its three relays are cut off together from the placers, it cannot tell that from
the placers' outage, and goes on acknowledging readings that the new owner lacks. At first the relays came from any third of
the fleet, so two could share the gateway's own power domain. They now share none of its domains if any relay does not, so that takes a
partition of several domains, or a gateway without a `cluster`. Ingestion without placers and safety in that partition exclude each other.
Among members, the other members now have to confirm the epoch too ([W145](bugs/W145-gateways-return-during-a-one-way-cut.md)).

## Shards

| Option | Why not, or why |
|---|---|
| Greedy moves from the busiest gateway to the idlest | Not built. On paper it balances first owners but not second owners: after a return, each gateway's shards have one backup, whose load its failure then doubles. |
| A target computed from the live gateways | Not built. Every failure shifts all ranges, and each step leaves a shard for one window without a complete backup, just when a second failure is likeliest. |
| **Home ranges of all known gateways, each divided among its peers, with a fixed order of preference** | The state after a repair is the target, so nothing moves until the return, and the return undoes only that. The price is an uneven load after several failures, until a gateway is forgotten after an hour. |

Planning a failure of 40,000 sources takes 0.1 ms with 3 gateways (6 shards), 0.3 ms with 6 (24) and 1.3 ms with 20 (120), so it
runs inside a prepared repair.

A second owner that shares a domain with the first is used if there is no other. The alternative, a sole owner, turns
every crash or restart of one process into 1 s + `max_lead_ms` without coverage. `capacity` only weights the ranges: a second owner
merely logs, and refusing one for a default value that nobody has measured would cost coverage.

A restarted gateway at the same HTTP address skips that wait. It registers only after it has bound the port, which proves
that its predecessor has ended, and it has that one's record of early readings.

## Wrong guesses

- A gateway that was removed with its paused cluster rejoined 25 to 70 ms later, and was removed again: 37 failures for 30 faults.
  It had not reached its own timeout, so it counted as responsive. The unit tests had a timeout below the backoff, and missed it.
  A join now needs a heartbeat after the removal, and the benchmark counts 30 for 30.
- The backoff was capped at 1 s while no gateway is up, so the only gateway caused 119 epochs in 120 s of flapping. It keeps
  its shards while it is `down`, so only a new process is now urgent.
- For a partition between two gateways, it seemed enough not to pair them. The simulator showed that both then stay first
  owners, and every request needs both. One side now gives up all of its shards.
- Only the leader's own heartbeats could admit a gateway or record its reports. With the leader's domain cut from the gateways,
  the simulator saw no epoch until the heal. The other placers now pass on the reports that their epoch lacks.
- Replacing one owner at a time loses no window by itself, but a test that paused a first owner's domain 0.16 s after such a step
  lost 0.33 coverage-seconds, because the new second owner lacked the open window. No order of steps avoids that with two
  owners; the first owner has to send its open windows.

## The what-if table

Each set of owners' clusters becomes one entry with its share of each pipeline's value. Until the repair, a shard is lost if all
of its owners are. Afterwards it is lost if every gateway is, or, without a placer majority, if any owner is. A pinned
input has no replacement. The table still takes a shard's value to be spread evenly over the leaves, the shortfall probability
ignores the loss of one owner together with the placers, and the solver's expected loss ignores gateways.

## A partition from the placer and most relays

Simulator seeds 200227 and 201053 at 5588667 cut all gateways off from the only placer and two of three clusters. Coverage ended after a lease, although the members
still reached a worker. Their confirmations of each other could renew the lease too, but only the relays stop them when a new gateway has joined on the other side.

## Detailed rules at 5b4ba9f

The manual stated these until it was reduced to what a user can rely on.

### Gateways

A gateway whose file has `cluster` or `peer_listen`, and a token with the `gateway` role, is a *member*. `configure` and
`up --gateway` write such files. Any member accepts any HTTP reading, so they can stand behind one load balancer.

| Key | Default | Meaning |
|---|---|---|
| `name` | its HTTP address | In `status`, `history` and logs. A second running gateway with the same name is refused. |
| `cluster` | none | Whose failures it shares. It must be in the inventory. Without it, the gateway is outside every domain. |
| `capacity` | 5,000,000 | Readings/s. Only the ratios matter: they divide the sources. |
| `peer_listen` | a free port of the host of `listen` | `HOST:PORT` for other gateways |
| `advertised_host` | the host of `peer_listen` | At which other gateways reach it. Its certificate must name it. |

The placers divide each pipeline's sources into *shards* by their declared rates. A shard has a first owner, which counts
its readings, and a second owner, which keeps a copy. The second shares as few failure domains with the first as the
members allow. Each gateway's shards have up to six different second owners, so its failure spreads its load.

| Event | Effect |
|---|---|
| A gateway's process ends | It is `down` at once. Second owners become first owners, and get new second owners. |
| It is silent | The same, once a majority of the placers have not heard it for 0.3 s, or for up to 1 s if it has recently stalled. With HTTP readings and a deadline under 750 ms, 40% of that deadline, but at least 0.1 s, replaces the 0.3 s while its shards' other owners respond. If its cluster's workers have failed too, 0.1 s suffice, and it leaves in their repair's epoch. |
| Both owners of a shard fail | Another gateway takes it. Windows count again after 1 s + `max_lead_ms`. |
| The only gateway restarts | At the same address, it covers the windows that begin after it has joined. |
| A gateway joins or returns | It becomes second owner, and after a window, a deadline and `max_lead_ms` first owner. Repeated failures delay its return, by up to 30 s. |
| SIGTERM or SIGINT | It keeps serving until its shards have moved, for at most 10 s. |
| SIGHUP, or `systemctl reload` | It reloads its credentials and sinks, and keeps its shards. |
| `drain` of its cluster or domain | It is `draining`, and `drain` waits up to 30 s for its shards to move. `--dry-run` counts the sources that move, and those that have no other gateway. |
| Two gateways cannot reach each other | After about 1 s, the one with more such peers gives up its shards, and answers 503 to the requests that it cannot forward. It gets them back 30 s after the partition. |
| It stays down for an hour | It is forgotten, and the sources are divided anew. |

While no owner fails, gateways need no placer. A first owner acknowledges readings only within 1 s of an answer from a
majority of the placers, or of the three relays that it watches outside its own failure domains. A gateway that is not admitted logs why, and its
`/healthz` answers 503 with the reason.
