# Journal

One file for each design decision: the problem, the options with their numbers, and the choice.
[bugs/](bugs) has one file for each bug, named by its ID. Entries name modules and benchmarks as they were at the time.

- [What a worker may hold](access.md)
- [Admin requests that arrive late, twice or together](admin-requests.md)
- [Where an alarm's state lives](alarms.md)
- [Rankings, limits, quantiles, changes and differences](analytic-kinds.md)
- [How an analytic becomes operators](analytics-expansion.md)
- [The array data plane](array-data-plane.md)
- [The array producer](array-producer.md)
- [A classifier that ignores coverage](classifier.md)
- [What the fixes of 0.2.0 cost the main job](cost-of-the-fixes.md)
- [A full-size update on two cores](cpu-starvation.md)
- [Default standbys and planned moves](default-standbys.md)
- [Deleting the reconciliation of copies](deleted-reconciliation.md)
- [Delivery and the cost of a frame](delivery.md)
- [Estimating demands](demand-estimation.md)
- [Deployment, rotation and planned changes](deployment.md)
- [A worker's descriptors and memory in the soak](descriptors.md)
- [Design review](design-review.md)
- [Timeouts that follow stalls, groups and deadlines](detection.md)
- [Detours](detours.md)
- [Devices through a power domain's loss](device-failover.md)
- [Loading and validating documents](document-loading.md)
- [Figures that predate the last runs](earlier-figures.md)
- [The estimate of a total](estimate.md)
- [Evacuating slow groups](evacuation.md)
- [Repair alone, contingency epochs or a standby epoch](failover-designs.md)
- [Estimating failure probabilities](failure-probabilities.md)
- [Fault tests on real processes](fault-tests.md)
- [Aliases, CFG-3, and the registry's real replies](feed-formats.md)
- [Fleet time](fleet-time.md)
- [Tuning Flink as a fair peer](flink-tuning.md)
- [Gateways at real round trips](gateway-fan-out.md)
- [Gateway: one Kafka topic and 40,000 devices](gateway-full-rate.md)
- [Gateway: gaps in an input](gateway-gaps.md)
- [Gateway ingest: formats and speed](gateway-ingest.md)
- [Gateways as members, and their HTTP shards](gateway-membership.md)
- [A gateway's result stream, archive and Kafka output](gateway-outputs.md)
- [Gateway: overload by value](gateway-overload.md)
- [Gateway redundancy and repeated input](gateway-redundancy.md)
- [The cost of an HTTP request on the array data plane](gateway-request-costs.md)
- [Tunnels between gateways](gateway-tunnels.md)
- [Searching general DAGs](general-dags.md)
- [Held values](held-values.md)
- [The history checker](history-checker.md)
- [Forwarding of HTTP readings](http-forwarding.md)
- [HTTP at a 250 ms deadline](http-latency.md)
- [A state's in-sync replicas](in-sync-replicas.md)
- [The joint solver for a primary and a standby epoch](joint-solver.md)
- [Mapped JSON](json-mapping.md)
- [Binding Kafka sources to partitions](kafka-binding.md)
- [Dividing a Kafka topic among gateways](kafka-shards.md)
- [The lower bound](lower-bound.md)
- [Machine identity](machine-identity.md)
- [Named resources](machine-resources.md)
- [Where the main job's time goes](main-job-phases.md)
- [A placer's memory, and its stalls on deployment](memory.md)
- [Observing results without stalling the placer](monitoring.md)
- [Code versions of users' kinds](operator-code-versions.md)
- [Operator processes and state](operator-state.md)
- [Coverage past saturation](overload.md)
- [What ownership did to the main job](ownership-main-job.md)
- [Testing source ownership](ownership-simulation.md)
- [Placed connectors](placed-connectors.md)
- [How do the placers change?](placer-membership.md)
- [Where a placer's time goes at 12,000 workers](placer-profile.md)
- [From a placer's restart to a repair](placer-restarts.md)
- [Removing the placer's tuning mechanisms](placer-tuning.md)
- [Do the restore and replacement procedures survive a fault at each step?](procedure-faults.md)
- [The promise check's unexplained entries](promise-check-entries.md)
- [The promise check of 0.3.0](promise-check.md)
- [Figures of frame protocol 1](protocol-1-figures.md)
- [Recovery: from a fault to a full result](recovery.md)
- [Reducing in the producer](reduced-batches.md)
- [The reproduction scripts of fixed bugs on 0.3.0](regression-scripts.md)
- [A placer's links and work follow the clusters](relayed-workers.md)
- [Unprepared repairs, and the cost of a rebalance](repair-latency.md)
- [Replay](replay.md)
- [Replication: off by default](replication.md)
- [Send reports that seemed inconsistent](send-reports.md)
- [Separate machines, and ten times the size](separate-machines.md)
- [Minimizing the shortfall probability](shortfall.md)
- [Deterministic simulation](simulation.md)
- [Coarsening, the move cache and the output ranking](solver-coarsening.md)
- [Solver guarantees](solver-guarantees.md)
- [Full derivations of the solver's guarantees](solver-proofs.md)
- [Rebalancing in bounded steps](solver-rebalance.md)
- [Repair, shedding and packing](solver-repair.md)
- [The local search](solver-search.md)
- [Choosing standbys](solver-standbys.md)
- [Source ownership: claims and fences](source-ownership.md)
- [Both epochs of a commit in the data plane](standby-data-plane.md)
- [Stateful operators in the standby epoch](standby-epoch-state.md)
- [The placer's standby epoch](standby-epoch.md)
- [Commit latency when etcd's leader is lost](store-failover.md)
- [How does the store survive a rolled-back disk, with etcd's public interfaces only?](store-generations.md)
- [Which history does a cold start continue?](store-histories.md)
- [etcd's memory under faults](store-memory.md)
- [When may a restarted etcd member vote?](store-rejoin.md)
- [Answering "what happened to this substation?"](substation-look-up.md)
- [The tenfold workload on separate machines](tenfold.md)
- [Review of the fault tests](test-review.md)
- [Partitions without root](testbed-partitions.md)
- [Running 1,200 workers on one machine](testbed-processes.md)
- [Transport, epoch encoding and authentication](transport.md)
- [The tree approximation](tree-approximation.md)
- [Unconfirmed leads](unconfirmed-leads.md)
- [A whole fleet on a virtual clock](virtual-fleet.md)
