# H124: A partition between two gateways costs windows

**Symptom.** The placers hear both gateways, so neither fails. Requests that need the other side wait until one side gives up its shards, after about 1 s.
In the simulator's ownership seeds 59, 261 and 301, coverage is still lacking over 2 s after the cut. No result is wrong.

**Cause.** A forward has no alternate route, unlike a frame between workers. See [the forwarding's design](../http-forwarding.md).

**Fix.** While a peer's direct link is silent, [a tunnel through a worker](../gateway-tunnels.md) replaces it.

**Test.** `tests/simulation/test_ownership.py::test_a_partition_between_two_members_loses_no_coverage_and_needs_no_epoch`, and those seeds.
