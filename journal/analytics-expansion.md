# How an analytic becomes operators

An entry of `analytics` must be placed, shed and protected like any operator. At the fast workload's size it may add half of the
aggregation tree's CPU time, which is about 130 ms per window on 60 workers.

| Option | Result |
|---|---|
| Mirror the tree: one operator for each aggregate | Not built. 3,000 hosted operators at 1.8 ms are 5.4 s per window. |
| A section for each kind in the array records | Not built. It sends the fewest bytes, but each kind would need a Numba kernel, a format and a bound on a peer's state. Kinds with state would need the host anyway. |
| **A few scans that read the source means, which the aggregates already forward for classifiers** | Chosen. One estimate raised the workers from 1.31 to 1.58 cores (one run each), and the data plane did not change. |

A scan still runs in a child process, but there is one for 65,536 sources, not one for each leaf. Its input is limited to 1 MiB per
window, because the standby receives it over one connection. Analytics over the same tree share the forwarding below their
inputs, but each pays for its own last hop, standby and decoding. Without its own arithmetic, that was about 13 ms per window on three workers.

**A further kind** is one row of `model.analytics.ANALYTIC_KINDS`, its keys in `Analytic`, and one module under `operators/analytics`
with the classes `Scan` and `Merge`. `SourceValues` gives a scan one array with NaN for the missing sources. A kind whose merge needs
more than its final payload reads the parameter `has_merge`. [The other kinds](analytic-kinds.md) added a second form of expansion, and narrowed coverage.

**The loader expands, and the expanded document is stored.** Expanding in `build_graph` would have kept the document as written. But
about 20 places read `pipeline.operators`, and a later version's expansion must not disagree with a stored graph. Every load drops
the generated operators and generates them again, so a fetched document can be edited and deployed. Their kinds have a prefix, because
users already have packages with kinds such as `top_k`. The new keys are unset by default, so a stored document keeps its digest.

**Units have no size.** The importer's core has a million units, and the reference workload's cluster about 7,000. A share of the
tree's demand failed on paper: the reference would need 28,000 units in one cluster, and a three-leaf example 25 times its tree. So the
importer now records `units_per_core`, and without it an analytic takes the largest declared demand.

The placer cuts a stored document at `,"operators":`, which an attribute of that name would have matched. It now includes the bracket.
