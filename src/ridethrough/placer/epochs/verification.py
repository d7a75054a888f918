"""Checks a decoded epoch against the specification before its commit. Shares no code with the solver."""

import numpy as np
from pyroaring import BitMap

from ridethrough.model.epoch import UNASSIGNED, EpochRecord
from ridethrough.model.errors import RidethroughError
from ridethrough.model.reports.operator_report import OperatorRole
from ridethrough.model.resources import list_machine_resources, tabulate_resources
from ridethrough.placer.epochs.specification import Specification


class InvalidEpochError(RidethroughError):
    pass


def verify_epoch(record: EpochRecord, specification: Specification) -> None:
    epoch, clusters = record.epoch, specification.inventory.clusters

    def require(condition: object, violation: str) -> None:
        if not condition:
            raise InvalidEpochError(f"proposed epoch {epoch.number} is invalid: {violation}")

    live_incarnations = np.sort(epoch.incarnations[epoch.incarnations > 0])
    require(np.diff(live_incarnations).all(), "one incarnation holds two slots")
    require((epoch.incarnations[epoch.schedulable] > 0).all(), "a slot that is down is schedulable")
    for slots in (epoch.operator_slots, epoch.secondary_slots, epoch.standby_slots, epoch.learner_slots):
        if slots is None:
            continue
        require(len(slots) == len(record.get_demands()), "the operator count differs from the pipelines'")
        require(((slots >= UNASSIGNED) & (slots < len(epoch.incarnations))).all(), "a slot is out of range")
        require(epoch.schedulable[slots[slots != UNASSIGNED]].all(), "an operator's worker is down or drained")
        if slots is epoch.learner_slots:  # those of a staged pipeline were verified with the change that it prepares
            slots, staged_names = slots.copy(), {item.name for item in epoch.staged_deployments}
            for deployment in (item for item in epoch.deployments if item.name in staged_names):
                slots[deployment.operators] = UNASSIGNED
        for allowed, operators in specification.restrictions.items():
            for index in set(epoch.find_clusters(slots[operators]).tolist()) - {UNASSIGNED}:
                cluster = clusters[index]
                is_allowed = not allowed.isdisjoint((cluster.name, *cluster.domains))
                require(is_allowed, f"an operator is not allowed on cluster {cluster.name}")

    if (copy_slots := record.copy_slots) is not None:
        is_copy = copy_slots != UNASSIGNED
        require(specification.allows_standby_epoch[is_copy].all(), "a pipeline has a standby epoch against its setting")
        require((epoch.operator_slots[is_copy] != UNASSIGNED).all(), "only the standby epoch runs an operator")
        for operator in np.flatnonzero(is_copy & ~record.is_aggregate).tolist():
            replica = epoch.find_replica(operator, copy_slots.item(operator))
            is_standby = replica is not None and replica.role is OperatorRole.STANDBY and replica.is_warm
            require(is_standby, "a copy in the standby epoch is not its operator's warm standby")

    for ownership in epoch.ownerships:
        name = ownership.pipeline
        require(name in specification.pipelines, f"pipeline {name} has owners, but is not deployed")
        source_count = len(specification.pipelines[name].graph.source_values)
        for kind, items in (("group", ownership.groups), ("shard", ownership.shards)):
            sources = BitMap().union(*(item.sources for item in items))
            require(len(sources) == sum(len(item.sources) for item in items), f"a source of {name} is in two {kind}s")
            require(not sources or sources.max() < source_count, f"a {kind} of {name} has an unknown source")
        for group in ownership.groups:
            require(group.input.is_redundant or len(group.owners) <= 1, f"a source of {name} has two exclusive owners")

    connectors, shards = specification.connectors, epoch.connector_shards
    require(epoch.connector_digest == connectors.digest, "its connectors differ from the specification's")
    require(len({shard.id for shard in shards}) == len(shards), "two connector shards have one ID")
    require(all(len(set(item.owners)) == len(item.owners) for item in shards), "a connector shard lists an owner twice")

    sizes = np.diff(epoch.slot_offsets).tolist()
    names = list_machine_resources(cluster.capacity for cluster in clusters)
    require(epoch.resource_names == names, "its resources differ from the inventory's")
    if names:
        require(
            (record.get_machine_demands() >= specification.problem.machine_demands).all(), "a demand is understated"
        )
        shares, totals = epoch.get_machine_capacities(), tabulate_resources([item.capacity for item in clusters], names)
        require((shares * np.array(sizes)[:, None] <= totals).all(), "a worker's capacity exceeds its even share")
        for slot, column in np.argwhere(record.compute_machine_loads() > shares.repeat(sizes, axis=0)).tolist():
            require(False, f"a worker of {clusters[epoch.find_cluster(slot)].name} exceeds its {names[column]}")
    live_counts = np.add.reduceat(epoch.schedulable.astype(np.int64), epoch.slot_offsets[:-1]).tolist()
    loads = record.compute_cluster_loads()
    if epoch.standby_slots is not None and epoch.warm_standbys is not None:
        is_warm = epoch.warm_standbys & ~record.is_aggregate & (epoch.standby_slots != UNASSIGNED)
        is_warm &= epoch.standby_slots != epoch.get_operator_slots(True)  # `loads` has the copies
        np.add.at(loads, epoch.find_clusters(epoch.standby_slots[is_warm]), record.get_demands()[is_warm])
    rows = zip(clusters, loads.tolist(), epoch.capacities.tolist(), strict=True)
    for (cluster, load, capacity), live_count, size in zip(rows, live_counts, sizes, strict=True):
        if load > capacity or capacity * size > cluster.units * live_count:
            require(False, f"cluster {cluster.name} has load {load} with {live_count} of {size} workers")
