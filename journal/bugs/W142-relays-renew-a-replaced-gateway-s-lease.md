# W142: Relays renew the lease of a replaced gateway

**Found by:** `python -m benchmarks.faults.simulate --monitors --replay 30382` at 7d4f8cb.

**Symptom:** The placers and one gateway were cut off from most workers and from both owners of a shard. The placers gave the shard to the
gateway that they heard. The former owners kept their leases through the relays, so behind a load balancer both sides took a part of each
window, and the former owners covered it. After the successor's fence had expired, both sides acknowledged readings.

**Cause:** Relays confirm a gateway's epoch so that ingestion outlasts the placers, but a relay that is cut off lacks the new epoch too.

**Fix:** A takeover needs a gateway on the placers' side. So the relays' lease suffices only while every other member answers probes.

**Cost:** While most placers and a member are both unreachable, the other members apply no forwarded reading. Before, that held only for
requests with a source of that member's shards.

**Rejected:** No takeover while most of the fleet looks dead. After a real loss of that size, ingestion would never resume.

[W145](W145-gateways-return-during-a-one-way-cut.md) has replaced the answers by confirmations, and says what remains.

**Test:** `tests/simulation/test_ownership.py::test_only_one_side_of_a_partition_acknowledges_a_source_although_the_relays_renew_its_former_owners_leases`
