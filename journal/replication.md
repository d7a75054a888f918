# Replication: off by default

`standby_budget` was later replaced by the [standby epoch](standby-epoch.md).

## Problem

Standbys lower the expected loss on paper (solver-standbys.md). In the runtime a standby has reserved capacity and, for a
leaf, a copy of its readings, but it emits nothing until an epoch promotes it; otherwise two clusters would feed one
result. So it waits for the same detection and commit as a repair. Is it worth its capacity?

## Measurement

`python -m benchmarks.placement_effect`: the reference workload, seeds 1 to 3, 60 workers, 2,000,000 readings/s. Each
configuration has the same inventory and loses the same 24 sets of clusters, drawn from the inventory's probabilities,
for 3.2 s each. The standby budget is 20% of the demand.

| Placement | Standbys | Mean LCS, repair off | Worst | Mean and worst LCS, repair on |
|---|---|---|---|---|
| `spread` | no | 0.649 | 3.000 | 0 |
| `spread` | yes | 0.106 | 0.656 | 0 |
| `auto` | no | 0.058 | 0.340 | 0 |
| `auto` | yes | 0.043 | 0.275 | 0 |

## Decision

The default is `auto`, repair on, no standbys. Without repair, placement alone loses about half of what spreading with
standbys does, and standbys then remove a further quarter. With repair there is nothing left for them to remove, and they
would still double the producers' traffic for each replicated leaf. `standby_budget` remains for sites where replay is
too slow, or where capacity must be reserved against other pipelines. That case was not measured.

Placement matters whenever repair is late or impossible: without a placer majority, or over slow links.
