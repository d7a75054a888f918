"""Builds the health, status and overview responses."""

from functools import lru_cache

import msgspec
import numpy as np

from ridethrough.model.epoch import UNASSIGNED
from ridethrough.model.status import ClusterState, ClusterStatus, Health, PipelineStatus, PlacerStatus, Status
from ridethrough.placer.core import PlacerCore
from ridethrough.placer.dashboard.monitor_core import MAX_MONITORED_OUTPUTS
from ridethrough.placer.requests import list_assignments
from ridethrough.placer.state import State
from ridethrough.transport.node import Instant


class OutputOverview(msgspec.Struct, frozen=True):
    name: str
    cluster: str | None  # None if the operator is shed


class PipelineOverview(msgspec.Struct, frozen=True):
    name: str
    window_ms: int
    deadline_ms: int
    operator_count: int
    shed_count: int
    expected_loss: float
    outputs: list[OutputOverview]  # the first MAX_MONITORED_OUTPUTS


class Overview(msgspec.Struct, frozen=True):
    """What the dashboard and the metrics need of a placer's state. Its size does not grow with the operators."""

    time_ms: int
    placer: int
    epoch: int
    leader: int | None
    has_majority: bool
    placers: list[PlacerStatus]
    placer_urls: list[str]
    pipelines: list[PipelineOverview]
    clusters: dict[str, ClusterStatus]
    domain_kinds: dict[str, str]


def build_health(core: PlacerCore, now: float) -> Health:
    state = core.controller.state
    state = state if core.has_caught_up else None
    has_majority = core.election.has_majority and core.is_view_current(now)
    leader = core.election.leader if has_majority else None
    is_ready = state is not None and leader is not None and core.is_store_ready
    return Health(
        core.config.index, state.epoch.number if state else 0, leader, has_majority, is_ready, core.is_store_leader
    )


def build_pipeline_statuses(state: State) -> dict[str, PipelineStatus]:
    """Scores the placement, so call it outside the event loop."""
    epoch = state.epoch
    return {
        name: PipelineStatus(
            assignments={operator: cluster for operator, cluster in clusters.items() if cluster is not None},
            shed=[operator for operator, cluster in clusters.items() if cluster is None],
            expected_loss=state.expected_losses[name],
            lower_bound=epoch.lower_bound if len(epoch.deployments) == 1 else None,
            solve_seconds=epoch.solve_seconds,
        )
        for name, clusters in list_assignments(state).items()
    }


def build_cluster_statuses(core: PlacerCore, state: State) -> dict[str, ClusterStatus]:
    epoch = state.epoch
    offsets = epoch.slot_offsets.tolist()
    up_counts = np.add.reduceat((epoch.incarnations > 0).astype(np.int64), offsets[:-1]).tolist()
    schedulable_counts = np.add.reduceat(epoch.schedulable.astype(np.int64), offsets[:-1]).tolist()
    relay_bounds, relay_slots = epoch.relay_slots.searchsorted(offsets).tolist(), epoch.relay_slots.tolist()
    returning = {identity.cluster for identity in core.membership.list_candidates()}
    statuses = {}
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
            declared_capacity=cluster.capacity,
            workers_up=up_counts[index],
            worker_count=worker_count,
            domains=cluster.domains,
            relays=tuple(slot - offsets[index] for slot in relay_slots[relay_bounds[index] : relay_bounds[index + 1]]),
        )
    return statuses


def build_placer_statuses(core: PlacerCore) -> list[PlacerStatus]:
    store_leaders = {index: peer.heartbeat.is_store_leader for index, peer in core.election.peers.items()}
    store_leaders[core.config.index] = core.is_store_leader
    return [
        PlacerStatus(index, index in store_leaders, store_leaders.get(index, False))
        for index in range(len(core.config.placers))
    ]


@lru_cache(maxsize=1)
def build_pipeline_overviews(state: State) -> list[PipelineOverview]:
    """Scores the placement, so call it outside the event loop."""
    cluster_names = dict(enumerate(state.epoch.cluster_names))
    overviews = []
    for deployment in state.epoch.deployments:
        layout, clusters = state.record.layouts[deployment.layout_digest], state.clusters[deployment.operators]
        outputs = list(layout.outputs.items())[:MAX_MONITORED_OUTPUTS]
        overviews.append(
            PipelineOverview(
                name=deployment.name,
                window_ms=layout.window_ms,
                deadline_ms=layout.deadline_ms,
                operator_count=deployment.operator_count,
                shed_count=int((clusters == UNASSIGNED).sum()),
                expected_loss=float(state.expected_losses[deployment.name]),
                outputs=[OutputOverview(name, cluster_names.get(clusters.item(index))) for name, index in outputs],
            )
        )
    return overviews


def build_overview(core: PlacerCore, state: State, pipelines: list[PipelineOverview], now: Instant) -> Overview:
    health = build_health(core, now.monotonic)
    return Overview(
        time_ms=int(now.wall * 1000),
        placer=health.index,
        epoch=state.epoch.number,
        leader=health.leader,
        has_majority=health.has_majority,
        placers=build_placer_statuses(core),
        placer_urls=[placer.url for placer in core.config.placers],
        pipelines=pipelines,
        clusters=build_cluster_statuses(core, state),
        domain_kinds={domain.name: domain.kind for domain in state.specification.inventory.failure_domains},
    )


def build_status(core: PlacerCore, state: State, pipelines: dict[str, PipelineStatus], now: float) -> Status:
    epoch, health = state.epoch, build_health(core, now)

    def name_worker(operator: int) -> str | None:
        slot = epoch.operator_slots.item(operator)
        cluster = epoch.find_cluster(slot)
        return None if slot == UNASSIGNED else f"{epoch.cluster_names[cluster]}/{slot - epoch.slot_offsets[cluster]}"

    return Status(
        epoch=epoch.number,
        leader=health.leader,
        has_majority=health.has_majority,
        placers=build_placer_statuses(core),
        pipelines=pipelines,
        outputs={
            deployment.name: {
                name: name_worker(deployment.operator_offset + operator)
                for name, operator in state.record.layouts[deployment.layout_digest].outputs.items()
            }
            for deployment in epoch.deployments
        },
        clusters=build_cluster_statuses(core, state),
        drained=epoch.drained_targets,
    )
