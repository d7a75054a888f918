# Choosing standbys

**Problem.** How much expected loss does spare capacity remove if it holds standbys, compared with placing well?

Standbys go to the operators with the most importance × cluster hazard per unit of demand, on the most reliable cluster
with room outside the primary's domains. No other rule was tried. Expected loss in percent at 70% utilization, with the
same total capacity in every cell; figures with standbys are estimates from 20,000 sampled failure states.

| Workload | Placement | No standbys | Budget 2% | 10% | 40% |
|---|---|---|---|---|---|
| Reference, seed 1 | `spread` | 7.79 | 3.42 | 1.79 | 0.64 |
| | `auto` | 1.51 | 1.15 | 1.08 | 0.54 |
| Reference, seed 2 | `spread` | 9.00 | 3.34 | 1.88 | 0.60 |
| | `auto` | 1.22 | 1.00 | 0.92 | 0.47 |
| Regional | `spread` | 6.36 | 3.34 | 1.80 | 0.69 |
| | `auto` | 1.57 | 1.25 | 1.11 | 0.56 |

Failure-aware placement alone beats spreading with 10% replication. The first 2% removes about a fifth of the remaining
loss, and the next 8% little. With nearly all spare capacity in standbys, the placement matters much less.

This model counts a standby as instantly live. In the runtime it needs an epoch, as a repair does, so measured lost
coverage must decide the default, not this table.

## Detailed rules at 5b4ba9f

The manual stated these until it was reduced to what a user can rely on.

### Standbys

Every operator other than an aggregate gets a standby from free capacity. In order of preference, its worker shares the
fewest domains with the primary's, can hold the promotions after any one domain's loss, and has the capacity and the memory to run
it (*warm*). A warm standby counts its whole demand; a *cold* one only stores the state. Standbys are warm in order of expected
loss avoided. A repair or rebalance takes their capacity only to avoid shedding. One moves when another worker meets more of
these conditions.

A repair promotes standbys, and moves a running or promoted operator only to avoid shedding more value. It replaces up to 32
lost standbys; otherwise an `adjustment` epoch does, 1.5 s later.

A drain, rebalance or update first starts the new instances in a `preparation` epoch, and switches once they hold the state.
Commands on other objects proceed meanwhile. It fails, changing nothing, if they lack memory, crash, or take over 100 s; they keep loading
for 5 minutes, so repeat it.
