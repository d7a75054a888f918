"""Builds the overview, from which the dashboard and the metrics read a placer's state."""

from functools import lru_cache

import msgspec
import numpy as np

from ridethrough.model.epoch import UNASSIGNED, Deployment
from ridethrough.model.pipeline import ALARM_OUTPUT, ANALYTIC_KIND_PREFIX
from ridethrough.model.reports.outage import name_clusters
from ridethrough.model.reports.status import (
    ClusterStatus,
    GatewayStatus,
    LivenessStatus,
    MeasuredDemand,
    OperatorStatus,
    PlacerStatus,
)
from ridethrough.placer.api.gateways import build_gateway_statuses
from ridethrough.placer.api.liveness import build_liveness_status
from ridethrough.placer.api.operator_health import OperatorError, list_past_errors, list_unready_operators
from ridethrough.placer.api.resources import list_measured_demands
from ridethrough.placer.api.status import build_cluster_statuses, build_health, build_placer_statuses
from ridethrough.placer.core import PlacerCore
from ridethrough.placer.dashboard.monitor_core import select_outputs
from ridethrough.placer.epochs.state import State
from ridethrough.placer.gateways.exposure import compute_ingestion_losses
from ridethrough.transport.node import Instant


class OutputOverview(msgspec.Struct, frozen=True):
    name: str
    cluster: str | None  # None if the operator is shed
    is_classifier: bool  # of any kind that can report anomalies


class PipelineOverview(msgspec.Struct, frozen=True):
    name: str
    window_ms: int
    deadline_ms: int
    operator_count: int
    shed_count: int
    standby_count: int
    warm_standby_count: int
    expected_loss: float
    ingestion_loss: float
    copy_count: int  # in the standby epoch
    worst_case_coverage: float | None  # as in `StandbyEpoch`; None if the pipeline allows no standby epoch
    is_unprotected: bool
    output_count: int
    outputs: list[OutputOverview]  # the monitored ones


class PlacementOverview(msgspec.Struct, frozen=True, kw_only=True):
    """The fields that change only with the epoch."""

    epoch: int
    pipelines: list[PipelineOverview]
    domain_kinds: dict[str, str]
    outage: list[str]  # the fewest domains and clusters that contain the clusters without a worker
    drained: tuple[str, ...]


class Overview(PlacementOverview, frozen=True, kw_only=True):
    """Its size does not grow with the aggregates."""

    time_ms: int
    placer: int
    leader: int | None
    has_majority: bool
    is_membership_current: bool  # False if workers may have failed that the epoch still names
    placers: list[PlacerStatus]
    placer_urls: list[str]  # in the order of `placers`
    clusters: dict[str, ClusterStatus]
    unready_operators: list[OperatorStatus]
    past_errors: list[OperatorError]
    measured_demands: list[MeasuredDemand]
    liveness: LivenessStatus
    gateways: dict[str, GatewayStatus]


def list_placer_urls(core: PlacerCore) -> dict[int, str]:
    return {placer.index: placer.url for placer in core.members.current.members}


def _build_pipeline_overview(
    state: State, deployment: Deployment, outputs: list[str], ingestion_loss: float
) -> PipelineOverview:
    epoch, operators = state.epoch, deployment.operators
    graph, clusters = state.record.graphs[deployment.graph_digest], state.clusters[operators]
    cluster_names = dict(enumerate(epoch.cluster_names))
    return PipelineOverview(
        name=deployment.name,
        window_ms=graph.window_ms,
        deadline_ms=graph.deadline_ms,
        operator_count=deployment.operator_count,
        shed_count=int((clusters == UNASSIGNED).sum()),
        standby_count=0 if epoch.standby_slots is None else int((epoch.standby_slots[operators] != UNASSIGNED).sum()),
        warm_standby_count=0 if epoch.warm_standbys is None else int(epoch.warm_standbys[operators].sum()),
        expected_loss=float(state.expected_losses[deployment.name]),
        ingestion_loss=ingestion_loss,
        copy_count=int(state.record.is_copied[operators].sum()),
        worst_case_coverage=state.worst_case_coverages.get(deployment.name),
        is_unprotected=state.is_unprotected(deployment.name),
        output_count=len(graph.outputs) - (ALARM_OUTPUT in graph.outputs),
        outputs=[
            OutputOverview(
                name,
                cluster_names.get(clusters.item(index)),
                index in graph.specs and not graph.specs[index].kind.startswith(ANALYTIC_KIND_PREFIX),
            )
            for name, index in zip(outputs, map(graph.outputs.__getitem__, outputs), strict=True)
        ],
    )


@lru_cache(maxsize=1)
def build_placement_overview(state: State) -> PlacementOverview:
    """Scores the placement, so call it outside the event loop."""
    epoch, monitored, losses = state.epoch, select_outputs(state.record), compute_ingestion_losses(state)
    down = set(np.flatnonzero(~np.logical_or.reduceat(epoch.incarnations > 0, epoch.slot_offsets[:-1])).tolist())
    return PlacementOverview(
        epoch=epoch.number,
        pipelines=[
            _build_pipeline_overview(state, item, list(monitored[item.name]), losses[item.name])
            for item in epoch.deployments
        ],
        domain_kinds={domain.name: domain.kind for domain in state.specification.inventory.failure_domains},
        outage=name_clusters(down, down, epoch.cluster_names, state.domain_clusters),
        drained=epoch.drained_targets,
    )


def build_overview(core: PlacerCore, state: State, placement: PlacementOverview, now: Instant) -> Overview:
    health = build_health(core, now.monotonic)
    return Overview(
        **msgspec.structs.asdict(placement),
        time_ms=int(now.wall * 1000),
        placer=health.index,
        leader=health.leader,
        has_majority=health.has_majority,
        is_membership_current=health.has_majority
        and core.election.agreed_votes.failed.isdisjoint(core.detector.members),
        placers=build_placer_statuses(core),
        placer_urls=list(list_placer_urls(core).values()),
        clusters=build_cluster_statuses(core, state),
        unready_operators=list_unready_operators(core.operator_reports, state.epoch),
        past_errors=list_past_errors(core.operator_reports, state.epoch),
        measured_demands=list_measured_demands(state, core.controller.reports.get_measurements()),
        liveness=build_liveness_status(core, now.monotonic),
        gateways=build_gateway_statuses(state, core.reconciler.gateways.input_reports),
    )
