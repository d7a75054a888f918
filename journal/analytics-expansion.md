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

## Detailed rules at 5b4ba9f

The manual stated these until it was reduced to what a user can rely on.

### Operators and demands

An analytic adds one operator, which reads the inputs of `over`, or `over` itself if it has over 32. The aggregates forward each
source's means to it. A `difference` reads only A's and B's statistics, and inherits `allowed` from A.
Above 131,072 / (metrics + 1) sources, or 8,388,608 / (the windows of `span_ms`), the tree is cut into partitions with one operator each, `NAME:1`,
`NAME:2` and so on, and `NAME` merges them. They inherit `allowed` from `over`, and are placed, shed and given standbys like any
operator. `plan`, `status` and `deploy` include them. `load_pipeline` and the placers return a pipeline with them, of the kinds
`analytics:...`; every load replaces those.

Their demand has those of `cpu`, `memory_mib` and `units` that the pipeline's operators use. `units` needs the pipeline's
`units_per_core`, which `build-pipeline` writes. Without it, each gets the largest `units` of any declared operator.

At 40,000 sources and 100/250 ms, with a standby epoch, on 3 and 8 cores of a 32-core AMD EPYC machine whose other cores were busy:

| Kind | Added CPU time per window on 3 workers, with its standby | Cores of the fast workload's 60 workers |
|---|---|---|
| None | | 1.62 to 1.96 |
| `top_k` | 12 ms | 1.93, 2.37 |
| `bottom_k` | 12 ms | 1.99, 2.09 |
| `count_outside` | 12 ms | 1.94, 2.17 |
| `quantiles` | 10 ms | 1.97, 2.08 |
| `rate_of_change`, over 1 s | 13 ms | 2.04, 2.10 |
| `difference` | 2 ms | 1.76, 1.87 |
| `oscillation`, over 4 s | 30 ms | 2.09, 2.30 |
| `estimate` | 16 ms; 34 ms with a sixth of the sources silent | 1.98, 2.51 |

The columns are from `python -m benchmarks.operators.analytics_costs` (one run) and `analytics_overhead` (two). The first checked every payload, also with silent
sources and through the crash of the analytic's domain. That crash cost at most one window of 50, and three for `rate_of_change`; all others were on time.
In the second, on-time coverage was 100%, except 99.9% for `oscillation` and 97 to 98% for `rate_of_change`, which includes its warm-up.

An `oscillation` takes about 30 ns each second for each source and window of its span, and as much on its standby: 0.1 cores for 40,000 sources and 10 s at 100 ms.
