# Tunnels between gateways

Two bugs had one cause: a gateway had no route to the owner of a source. Gateways with a released file have no address and no gateway
role, so behind a load balancer the owner covered its windows with its own part ([W4](bugs/W4-split-source.md)). And two members that a
partition separated waited about 1 s for an epoch ([H124](bugs/H124-partition-between-gateways.md)).

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| The other gateways tell the owner to declare a gap | Right, but such a set-up then covers nothing, and 0.2 covered everything |
| Every gateway is a member | Gateways in separate networks, with their own sources, would forward most readings for no reason. A restart would need the placers. |
| HTTP to the owner's address | That address may be a loopback one behind a proxy, and the owner's file need not accept the other's token |
| Forward through the placers | Readings would share a loop with failure detection |
| **A link through a worker's envelopes** | Each message is signed, and takes two hops |

A tunnel is a `Link`, so the dispatcher, the primary and the backup are unchanged. The sources of a gateway that is no member are a shard
without a backup, whose claims do the fencing. Its owner number was a digest of its identity file, and an envelope's receiver is an
incarnation. The key pair is now derived from that file, so both are one number, which survives a restart.

A gateway's file may list only its clients' tokens, so the placers' grants decide whether a tunnel's opener has the producer role.

## What the simulator found

- **A refusal can be false.** A forward timed out after the owner had applied it. The gateway then tried to claim the source, and answered
  `not_owner`, although the reading counted (ownership seed 30). A repeated part that is refused now makes the answer 504.
- **The order of the hubs matters.** In a partition between two domains, two of the three hubs are on one side. Trying them in turn took 0.72 s, and the
  senders then needed 1.2 s to catch up (seed 59). The hub that shares no domain with either gateway now comes first.
- A wait for a claim woke the producer at every attempt, which never let virtual time advance.

Afterwards, ownership seeds 0 to 69 passed with two such gateways. Seeds 59, 261 and 301 pass too, but other changes move a seed's random draws, so
`test_a_partition_between_two_members_loses_no_coverage_and_needs_no_epoch` cuts the link directly.

## Open

- A source stays with its first owner for as long as that is reachable, even if all of its readings arrive elsewhere.
- A member and a gateway that is no member refuse each other's sources as `not_owner`. Behind one load balancer, a window is then covered without
  those refused readings.
- The throughput of a tunnel was not measured.
