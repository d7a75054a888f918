# W127: the what-if table ignored gateways

The region of the only gateway had no operator, so its row said 0%. Its crash cost 100%.

**Cause.** The placers did not know the gateways. The setting `gateway_clusters` could describe them, but neither `up` nor
`configure` set it.

**Fix.** Gateways are [members](../gateway-membership.md), and the placer derives each shard's owners and value from the
epoch. The setting remains for gateways that are no members. `tests/placer/gateways/test_exposure.py` checks it.
