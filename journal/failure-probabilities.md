# Estimating failure probabilities

An outage log usually names clusters, while the objective needs independent probabilities for clusters and domains. Most
entries fail a few times a year or never, and an estimate of 0 tells the solver that a cluster is free of risk.

The estimate is of failure onsets within a horizon, not of the share of time down. Repair restores coverage long before
an outage ends, so ten one-minute outages cost more than one of ten hours. This choice is by argument, not measurement.

`python experiments/failure_priors.py` simulates cluster-only logs for 100 inventories of 60 clusters and 17 domains.
Mean relative error of the rate, with the share of entries estimated as 0:

| Estimator | 90 days | 1 year | 5 years |
|---|---|---|---|
| Rows per target | 199% (44%) | 151% (25%) | 142% (22%) |
| Correlated outages attributed to domains | 122% (55%) | 69% (26%) | 30% (3%) |
| Attribution, and ½ added to each count | 207% (0) | 71% (0) | 31% (0) |
| Attribution, and a prior of one failure at the pooled rate of the kind (chosen) | 125% (0) | 61% (0) | 29% (0) |

Attribution gives most of the gain: without it the error does not converge. The pooled prior removes the zeros at about
the same error, where a fixed ½ overestimates every reliable entry of a short log. Not measured: how much expected loss
a placement on estimated probabilities gives up, and prior weights other than one failure.

## Detailed rules at 5b4ba9f

The manual stated these until it was reduced to what a user can rely on.

### Failure probabilities from outages

| Step | Method |
|---|---|
| Period | `--since` to `--until`, at most until now, and at least the horizon. The log must also observe one entry of each kind for that long. The default, the log's span, overestimates a short log's rates. |
| Attribution | Outages that start within `--correlation-seconds` (120) are one failure of the domain that explains most of them, if all its clusters are down at once. Overlapping rows of one target are one outage, and so are a domain's row and its clusters' rows. |
| Rate | (failures + 1) / (uptime + 1 / pooled rate). The pooled rate is (failures + ½) / uptime over all clusters, or all domains of that `kind`. |
| Probability | 1 − exp(−rate × `--horizon-hours`), by default 24; 1 if it was never up |
| Interval | The exact 95% Poisson interval from the entry's own failures and uptime. The table shows it beside the declared probability. |
| Warning | Names the entries whose declared probability is outside a wider interval, such that a correct inventory has any warning in at most 5% of logs. Set `--horizon-hours` to the horizon of the declared values. |

An outage's length is ignored, because repair restores coverage long before it ends.
