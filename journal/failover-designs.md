# Repair alone, contingency epochs or a standby epoch

Three designs can carry a 250 ms deadline through the loss of a power domain. All figures are for the fast workload at 70% utilization, with round trips of 20 ms.

| | Repair alone | Contingency epochs | Standby epoch |
|---|---|---|---|
| Measured on | The product, 70 VMs | **A prototype,** 60 workers on one machine with delayed writes | The product, 70 VMs |
| LCS of the root's domain | 0.07 to 0.38, in 7 faults | 0 in 12 faults; at 40 ms, 0.1 in 1 of 12 | 0.021 and 0.026; 0.17 when unprotected |
| Missing windows | Yes | None; one at 40 ms | None |
| Capacity in use before a fault | 70% | 70% | Up to all of it |
| Frames per window | 2,400 | As repair alone, by design, and an acknowledgement for each row frame | 4,400 |
| Workers' cores | 12.5 to 13.3 | Not comparable: 0.36 without authentication, classifiers or placers | 17.3 |
| Needs | A majority of the placers | A timeout: 50 ms, and 70 ms at 40 ms | Nothing |

A contingency epoch is a repair for one power domain that is committed in advance, and that the senders start when that domain acknowledges nothing. In the prototype it is the best of the three:
it restores full coverage, and its slowest window took 204 ms. It was not built into the product, for three reasons that the prototype does not show.

- It covers only the failures that were planned: five power domains. The loss of the root's region, cluster or machine, a stall or a cut link still costs a repair. The standby epoch covers all 77 single failures.
- Every link of all six placements must be open beforehand. At full size, opening 1,100 links blocked a root's VM for 200 ms, and each machine's change would renew them.
- Its timeout is a round trip and 30 ms. On the VMs the last worker has its rows 19 to 38 ms after the last producer has sent them, and a producer that stalls would switch everybody.

The last two are inferences from the other runs. Starting a prepared repair without the placers' round trips remains the way to take the standby epoch's 0.02 toward 0.

## Flink

With 10 workers on loopback, tuned Flink restarts within a 250 ms deadline and loses nothing unless its leader fails too, which costs 0.3 to 0.4. Two active copies lose nothing at 50%
utilization; at 70% they would not fit. So at this size the standby epoch gains only in the leader's failure, and in CPU time. It takes 0.47 s to return to full coverage after a pause, against 0.14 s with
1 s windows and no standby epoch; that was not diagnosed. [The benchmarks](../docs/benchmarks.md#against-flink) have the table.
