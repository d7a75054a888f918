# H124: A partition between two gateways costs windows

**Symptom.** The placers hear both gateways, so neither fails. Requests that need the other side wait until one side gives up its shards, after about 1 s.
In the simulator's ownership seeds 59, 261 and 301, coverage is still lacking over 2 s after the cut. No result is wrong.

**Cause.** A forward has no alternate route, unlike a frame between workers. See [the forwarding's design](../http-forwarding.md).

**Open.** `tests/simulation/test_ownership.py` pins those seeds as expected failures.
