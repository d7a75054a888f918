"""Builds the health and status responses."""

import msgspec
import numpy as np

from ridethrough.model.arrays import BoolArray, IntArray
from ridethrough.model.documents.placement import RepairState, StandbyEpoch
from ridethrough.model.epoch import UNASSIGNED
from ridethrough.model.reports.status import ClusterState, ClusterStatus, Health, PipelineStatus, PlacerStatus, Status
from ridethrough.placer.api.gateways import build_gateway_statuses
from ridethrough.placer.api.liveness import build_liveness_status
from ridethrough.placer.api.operator_health import list_unready_operators, list_unreplicated_operators
from ridethrough.placer.api.reports import list_assignments
from ridethrough.placer.api.resources import list_measured_demands, list_resource_loads, list_standbys
from ridethrough.placer.core import PlacerCore
from ridethrough.placer.epochs.state import State
from ridethrough.placer.gateways.exposure import compute_ingestion_losses
from ridethrough.solver.joint.scoring import compute_pair_losses


def build_health(core: PlacerCore, now: float) -> Health:
    state = core.controller.state
    state = state if core.has_caught_up else None
    has_majority = core.election.has_majority and core.is_view_current(now)
    leader = core.election.leader if has_majority else None
    is_ready = state is not None and leader is not None and core.can_commit
    return Health(
        core.config.index, state.epoch.number if state else 0, leader, has_majority, is_ready, core.is_store_leader
    )


def _list_cold_standbys(state: State, pipeline: str) -> tuple[str, ...]:
    is_cold = state.repair_context.standbys != state.warm_standbys
    keys = (key for operator, key in state.specification.operator_keys.items() if is_cold[operator])
    return tuple(name for pipeline_name, name in keys if pipeline_name == pipeline)


def _describe_repair_state(state: State, pipeline: str) -> RepairState:
    epoch, context, deployment = state.epoch, state.repair_context, state.epoch.find_deployment(pipeline)
    assert deployment is not None
    operators = state.specification.pipelines[pipeline].graph.pipeline.operators

    def name_clusters(clusters: IntArray, is_selected: BoolArray | bool = True) -> dict[str, str]:
        indices = np.flatnonzero(((clusters != UNASSIGNED) & is_selected)[deployment.operators])
        pairs = zip(indices.tolist(), clusters[deployment.operators][indices].tolist(), strict=True)
        return {operators[operator].name: epoch.cluster_names[cluster] for operator, cluster in pairs}

    counts = zip(epoch.cluster_names, state.live_counts.tolist(), np.diff(epoch.slot_offsets).tolist(), strict=True)
    return RepairState(
        learners=name_clusters(context.learners),
        fallback=name_clusters(context.fallback, context.fallback != state.clusters),
        planned=name_clusters(context.planned, state.clusters == UNASSIGNED),
        complete=name_clusters(context.complete, context.complete != state.clusters),
        fallback_domain=tuple(epoch.cluster_names[cluster] for cluster in state.main_domain),
        degraded={name: (live_count, count) for name, live_count, count in counts if 0 < live_count < count},
    )


def _describe_standby_epochs(state: State) -> dict[str, StandbyEpoch]:
    if state.epoch.secondary_slots is None:
        return {}
    assignments, losses = list_assignments(state, True), compute_pair_losses(state.specification.problem, state.pair)
    return {
        item.name: StandbyEpoch(
            {operator: cluster for operator, cluster in assignments[item.name].items() if cluster is not None},
            state.worst_case_coverages[item.name],
            loss,
        )
        for item, loss in zip(state.epoch.deployments, losses.tolist(), strict=True)
        if state.is_paired[item.operator_offset]
    }


def build_pipeline_statuses(state: State) -> dict[str, PipelineStatus]:
    """Scores the placement, so call it outside the event loop."""
    epoch, ingestion_losses = state.epoch, compute_ingestion_losses(state)
    standby_epochs = _describe_standby_epochs(state)
    return {
        name: PipelineStatus(
            assignments={operator: cluster for operator, cluster in clusters.items() if cluster is not None},
            shed=[operator for operator, cluster in clusters.items() if cluster is None],
            expected_loss=state.expected_losses[name],
            lower_bound=epoch.lower_bound if len(epoch.deployments) == 1 else None,
            solve_seconds=epoch.placement.solve_seconds,
            standbys=list_standbys(state, name),
            cold_standbys=_list_cold_standbys(state, name),
            repair_state=_describe_repair_state(state, name),
            ingestion_loss=ingestion_losses[name],
            is_unprotected=state.is_unprotected(name),
            standby_epoch=standby_epochs.get(name, msgspec.UNSET),
        )
        for name, clusters in list_assignments(state).items()
    }


def build_cluster_statuses(core: PlacerCore, state: State) -> dict[str, ClusterStatus]:
    epoch = state.epoch
    offsets = epoch.slot_offsets.tolist()
    up_counts = np.add.reduceat((epoch.incarnations > 0).astype(np.int64), offsets[:-1]).tolist()
    schedulable_counts = np.add.reduceat(epoch.schedulable.astype(np.int64), offsets[:-1]).tolist()
    detector, failed = core.detector, core.detector.get_votes().failed
    is_unheard = [key > 0 and (key in failed or not detector.get_identity(key)) for key in epoch.incarnations.tolist()]
    relay_bounds, relay_slots = epoch.relay_slots.searchsorted(offsets).tolist(), epoch.relay_slots.tolist()
    returning = {identity.cluster for identity in core.reconciler.membership.list_candidates()}
    statuses, resource_loads = {}, list_resource_loads(state)
    for index, cluster in enumerate(state.specification.inventory.clusters):
        worker_count = offsets[index + 1] - offsets[index]
        cluster_state: ClusterState = "up" if schedulable_counts[index] == worker_count else "degraded"
        if not up_counts[index]:
            cluster_state = "probation" if cluster.name in returning else "down"
        elif not schedulable_counts[index]:
            cluster_state = "drained"
        statuses[cluster.name] = ClusterStatus(
            state=cluster_state,
            capacity=epoch.capacities.item(index),
            load=state.cluster_loads.item(index),
            standby_epoch_load=state.copy_loads.item(index),
            declared_capacity=cluster.units,
            workers_up=up_counts[index],
            worker_count=worker_count,
            domains=cluster.domains,
            resources=resource_loads[index],
            unheard_worker_count=sum(is_unheard[offsets[index] : offsets[index + 1]]),
            relays=tuple(map(epoch.get_machine_index, relay_slots[relay_bounds[index] : relay_bounds[index + 1]])),
        )
    return statuses


def build_placer_statuses(core: PlacerCore) -> list[PlacerStatus]:
    store_leaders = {index: peer.heartbeat.is_store_leader for index, peer in core.election.peers.items()}
    store_leaders[core.config.index] = core.is_store_leader
    return [
        PlacerStatus(index, index in store_leaders, store_leaders.get(index, False))
        for index in core.members.current.indices
    ]


def build_status(core: PlacerCore, state: State, pipelines: dict[str, PipelineStatus], now: float) -> Status:
    epoch, health = state.epoch, build_health(core, now)

    def name_worker(operator: int) -> str | None:
        slot = epoch.operator_slots.item(operator)
        return None if slot == UNASSIGNED else epoch.format_worker_name(slot)

    return Status(
        epoch=epoch.number,
        leader=health.leader,
        has_majority=health.has_majority,
        placers=build_placer_statuses(core),
        pipelines=pipelines,
        outputs={
            deployment.name: {
                name: name_worker(deployment.operator_offset + operator)
                for name, operator in state.record.graphs[deployment.graph_digest].outputs.items()
            }
            for deployment in epoch.deployments
        },
        liveness=build_liveness_status(core, now),
        clusters=build_cluster_statuses(core, state),
        drained=epoch.drained_targets,
        gateways=build_gateway_statuses(state, core.reconciler.gateways.input_reports),
        removed_placers=epoch.placers.removed_indices,
        measured_demands=list_measured_demands(state, core.controller.reports.get_measurements()),
        unreplicated_operators=list_unreplicated_operators(core.controller.reports, state),
        unready_operators=list_unready_operators(core.operator_reports, epoch),
    )
