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

**What remains:** All members are cut off from the placers together with most of their relays, and a gateway that was no member then joins. For the
members, that equals a failure of all placers, in which they must go on. For the placers, it equals the loss of those members, after which a new one must
take over. The same holds for a gateway that is no member, and for a claim by another input: no cut-off owner knows whom to ask.

**Tests:** That of W142, which now tolerates no violation and also runs with connected gateways, and
`tests/gateway/connectors/http/test_forwarding.py::test_a_successor_that_skips_the_epoch_of_its_takeover_waits_from_when_it_learns_of_it`
