"""Combines a backup's documents with the workers that run now."""

import dataclasses

import numpy as np
from msgspec.structs import replace

from ridethrough.model.arrays import IntArray
from ridethrough.model.epoch import UNASSIGNED, Epoch, EpochRecord
from ridethrough.model.epoch.owners import Ownership
from ridethrough.placer.detection.membership import MembershipChange
from ridethrough.placer.epochs.state import State
from ridethrough.placer.planning.fleet import build_fleet
from ridethrough.placer.planning.replicas import read_replicas


def adopt_running_workers(backup: State, running: EpochRecord | None, workers_per_cluster: int | None) -> State:
    """Return `backup` with the workers and replicas of `running`, as the base of the `restore` epoch.

    `running` is the epoch that the workers hold. If it is None, no worker of the backup is alive.
    """
    specification, epoch = backup.specification, running.epoch if running else None
    fleet = build_fleet(epoch, specification.inventory, specification.drained, MembershipChange(), workers_per_cluster)
    mapping = _map_operators(backup.record, running)
    replicas = read_replicas(epoch, fleet, mapping, mapping != UNASSIGNED)
    replica_fields = replicas.build_epoch_fields(
        epoch.number if epoch else 0, fleet, replicas.slots, replicas.is_warm, specification
    )
    merged = replace(
        backup.epoch,
        **dict.fromkeys(("standby_slots", "learner_slots", "running_replicas")) | replica_fields,
        capacities=fleet.capacities,
        slot_offsets=fleet.slot_offsets.astype(np.int32),
        machine_indices=fleet.machine_indices,
        incarnations=fleet.incarnations,
        addresses=fleet.addresses,
        schedulable=fleet.schedulable,
        relay_slots=fleet.relay_slots.astype(np.int32),
        evacuations=epoch.evacuations if epoch else (),
        planned_clusters=backup.clusters.astype(np.int32),
        fallback_slots=None,
        next_slots=None,
        secondary_slots=None,
        next_secondary_slots=None,
    )
    return adopt_running_owners(State(dataclasses.replace(backup.record, epoch=merged), specification), running)


def adopt_running_owners(state: State, running: EpochRecord | None) -> State:
    """Return the outdated `state` with the gateways and owners of `running`.

    Its own owners may have lost their sources since, and would cover windows without their successors' readings.
    """
    epoch = running.epoch if running else None
    has_same_connectors = epoch is not None and epoch.connector_digest == state.epoch.connector_digest
    merged = replace(
        state.epoch,
        gateways=epoch.gateways if epoch else (),
        connector_shards=(epoch if has_same_connectors and epoch else state.epoch).connector_shards,
        ownerships=_select_ownerships(state.epoch, epoch) if epoch else (),
        undeployed_shards=epoch.undeployed_shards if epoch else (),
    )
    return state.replace_record(dataclasses.replace(state.record, epoch=merged))


def _select_ownerships(backup: Epoch, running: Epoch) -> tuple[Ownership, ...]:
    """The store lacks the other catalogs of `running`, so their sources cannot be mapped. Owners claim them again.

    A pipeline that `backup` lacks keeps its owners, so that the next epoch undeploys it like any other.
    """
    catalogs = {item.name: item.catalog_digest for item in backup.deployments}
    changed = {item.name for item in running.deployments if catalogs.get(item.name) not in (None, item.catalog_digest)}
    return tuple(item for item in running.ownerships if item.pipeline not in changed)


def _map_operators(backup: EpochRecord, running: EpochRecord | None) -> IntArray:
    """Return the index that each operator of `backup` has in `running`, or UNASSIGNED.

    A graph does not name its aggregates. They have no state, so they are matched by position.
    """
    mapping = np.full(len(backup.epoch.operator_slots), UNASSIGNED)
    for deployment in backup.epoch.deployments:
        if running is None or (current := running.epoch.find_deployment(deployment.name)) is None:
            continue
        targets = np.flatnonzero(backup.is_aggregate[deployment.operators]) + deployment.operator_offset
        sources = np.flatnonzero(running.is_aggregate[current.operators]) + current.operator_offset
        mapping[targets[: len(sources)]] = sources[: len(targets)]
        indices = {(spec.name, spec.kind): key for key, spec in running.graphs[current.graph_digest].specs.items()}
        for operator, spec in backup.graphs[deployment.graph_digest].specs.items():
            if (index := indices.get((spec.name, spec.kind))) is not None:
                mapping[deployment.operator_offset + operator] = current.operator_offset + index
    return mapping
