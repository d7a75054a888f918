# W145: Relays confirm a lease that a successor contradicts

**Found by:** `python -m benchmarks.faults.simulate --replay 90223` at b2c82a2.

**Symptom:** A covered window had 11 of 12 acknowledged readings.

**Cause:** The seed no longer fails, so these three causes come from its trace and from directed schedules.

1. Without placers, members went on while every other member *answered* ([W142](W142-relays-renew-a-replaced-gateway-s-lease.md)). A successor that had
   already taken their shards answered too.
2. A successor waited for a lease from the creation of its *current* epoch. One that had skipped the epoch of the takeover did not wait.
3. During their last lease, the former owners covered windows of which the successor had refused readings.

**Fix:** Only someone who would know of a takeover *confirms* an epoch: most placers, or every other member. A member's answer to a probe names the last
epoch that changed its shards, and confirms nothing if the prober lacks that epoch. A primary applies readings for 1 s after a confirmation. It sends a
window only after a confirmation that it requested *after* sealing it, which needs no clock: a successor that had refused a reading of that window
would have withheld it. A successor without a log waits from the moment at which it stopped confirming.

**Cost:** One probe to each member and one ping to each placer for each batch of seals, at most every 5 ms. That round trip overlaps the backup's.

| Rejected | Why |
|---|---|
| Confirm each acknowledgement too | The successor must wait for `max_lead_ms` anyway, so the clock stays in that half of the rule. |
| The successor holds its answers for one lease | In-order senders would lose a second of every other shard. |
| The successor reports `not_owner` instead of `late` | The checker would pass, and the window would be as partial as before. |
| A lease of 0.3 s | A saturated gateway would never hold one. |

**Tests:** That of W142, which now tolerates no violation and also runs with connected gateways, and
`tests/gateway/connectors/http/test_forwarding.py::test_a_successor_that_skips_the_epoch_of_its_takeover_waits_from_when_it_learns_of_it`

## A successor that the former owners do not know

**Trigger:** Every owner is cut off from the placers together with most of its relays, and a gateway of which it does not know takes over: a new member, another
gateway that is no member, or another input. Both sides acknowledged readings and covered windows for as long as the partition lasted.

For the former owners this equals a failure of all placers, in which they must go on. For the placers it equals the loss of those machines. So one side must refuse
in a run where that is needless. The placers now do, since their run needs a loss of several domains.

**Fix:** A gateway's request for its lease names its epoch and its relays. While most of those relays are silent too:

- no claim takes its HTTP sources;
- no gateway becomes the only responsive member;
- it stays a member if every responsive one joined after its epoch. Without this rule, a gateway that joined in the 0.1 s before the placers noticed the partition
  got the shards. The first directed test found that.

A gateway without a `cluster` now selects its relays so that no domain has most of them. They used to come from three thirds of the slots, which can be one domain.
Otherwise one domain's failure would now block its successor.

**Cost:** After a real loss of the owners and of most of their relays, HTTP readings are refused until one of these happens: a former gateway restarts at its address,
those workers return, or their clusters are drained. The logs name the workers. For a gateway without a `cluster` that takes two domains, or the only one; for one with a
`cluster`, its own and at least one cluster of another. No other failover waits for anything new.

| Rejected, without measurement | Why |
|---|---|
| No takeover while most workers are down | Two relays suffice for a lease, so it closes only some partitions. It remains for a placer that has restarted since it last heard the gateway. |
| Fixed witnesses, derived from the inventory | A fleet that is partly installed, or has three particular machines down, would block every takeover. |
| Witnesses in the epoch | Replacing one safely needs the acknowledgement of the others, as in a consensus protocol, and an epoch after each repair. |
| The successor asks the predecessor's relays for their epoch | It needs no detection, but the fence would run from that answer, so each late claim would lose `max_lead_ms` again. |

**Limits, found by reasoning and not by a test.** Each needs a further event during the partition:

- The placers restart and so forget the relays, and either most workers are on their side, or the former owners are still members.
- The relays are cut off between the takeover's decision and its epoch, after the gateway alone was cut off. Or they are not yet suspected when the gateway times out,
  and the successor has just joined.
- An administrator drains the clusters of relays that still run beyond the partition.

**Tests:** `tests/simulation/test_leases.py`, `tests/client/test_relay_selection.py`

Without the placers' check, 13 of that file's 15 cases fail; the other two show that one domain's failure blocks nothing. With it, `simulate --ownership` found no violation in
591 schedules from seed 740000, nor with `--long` in 271 from seed 750000. Those schedules start no gateway at a new address, so they mainly show that nothing else broke.
