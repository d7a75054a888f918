"""A placer's Prometheus metrics. Label values come from the inventory or a pipeline, never from a request."""

from collections.abc import Callable, Iterator, Mapping

from prometheus_client import Metric

from ridethrough.model.reports.status import ClusterStatus
from ridethrough.placer.api.gateways import collect_gateway_metrics
from ridethrough.placer.api.liveness import collect_liveness_metrics
from ridethrough.placer.api.operator_health import list_unready_operators
from ridethrough.placer.api.overview import Overview, PipelineOverview
from ridethrough.placer.api.resources import create_demand_family
from ridethrough.placer.api.status import build_health
from ridethrough.placer.core import PlacerCore
from ridethrough.placer.dashboard.alarms import AlarmRow
from ridethrough.placer.dashboard.tracker import RETAINED_WINDOW_COUNT, OutputTracker
from ridethrough.store.etcd.api import MemberStatus
from ridethrough.transport.metrics import create_family, create_gauge


def collect_placer_metrics(core: PlacerCore, member: MemberStatus | None, now: float) -> list[Metric]:
    """Reads `core`, so call it on the event loop. `member` is the local etcd voter's status."""
    health = build_health(core, now)
    store = core.evidence.report
    epoch = core.controller.state.epoch if core.controller.state else None
    unready = list_unready_operators(core.operator_reports, epoch)
    return [
        create_family(
            "operator_failing",
            "1 for each failing operator",
            ["pipeline", "operator", "role"],
            {(item.pipeline, item.operator, item.role.value): 1 for item in unready if item.error},
        ),
        create_demand_family(core.controller.state, core.controller.reports.get_measurements()),
        create_gauge("epoch", "Number of the latest epoch loaded", health.epoch),
        create_gauge("placers", "Placers that are members", len(core.members.current.members)),
        create_gauge("placers_reachable", "Placers that this one hears, itself included", len(core.election.peers) + 1),
        create_gauge("placer_is_leader", "1 if this placer leads", health.leader == health.index),
        create_gauge("placer_has_majority", "1 if this placer is part of a majority", health.has_majority),
        create_gauge("placer_is_ready", "1 if /readyz succeeds", health.is_ready),
        create_gauge(
            "last_commit_seconds",
            "Time from detection to commit of this placer's latest repair",
            core.controller.last_commit_seconds,
        ),
        *collect_liveness_metrics(core, now),
        *collect_gateway_metrics(core.controller.state, core.reconciler.gateways.input_reports),
        create_gauge("probe_timeout_seconds", "Current timeout of a probe to a worker", core.detector.probe_timeout),
        create_family("store_state", "1 for the store member's state", ["state"], {(store.state,): 1}),
        create_gauge(
            "store_has_leader",
            "1 if etcd answers linearizable reads",
            None if store.state == "sqlite" else store.has_quorum,
        ),
        create_gauge("store_is_leader", "1 if the etcd member leads", member.is_leader if member else None),
        create_gauge("store_size_bytes", "Size of the etcd database", member.db_size if member else None),
        create_gauge(
            "store_quota_bytes", "Limit of that size", core.config.etcd.quota_bytes if core.config.etcd else None
        ),
    ]


def collect_placement_metrics(overview: Overview) -> Iterator[Metric]:
    def create_cluster_family(name: str, description: str, get_value: Callable[[ClusterStatus], float]) -> Metric:
        clusters = overview.clusters.items()
        return create_family(name, description, ["cluster"], {(key,): get_value(item) for key, item in clusters})

    def create_pipeline_family(
        name: str, description: str, get_value: Callable[[PipelineOverview], float | None]
    ) -> Metric:
        pipelines = overview.pipelines
        return create_family(name, description, ["pipeline"], {(item.name,): get_value(item) for item in pipelines})

    yield create_cluster_family(
        "cluster_load",
        "Assigned demand without the standby epoch's copies, in resource units",
        lambda item: item.load - item.standby_epoch_load,
    )
    yield create_cluster_family(
        "cluster_standby_epoch_load", "Demand of those copies", lambda item: item.standby_epoch_load
    )
    yield create_cluster_family("cluster_capacity", "Live capacity, in resource units", lambda item: item.capacity)
    loads = {(key, name): load for key, item in overview.clusters.items() for name, load in item.resources.items()}
    yield create_family(
        "cluster_resource",
        "Live capacity, measured load and declared load of a machine resource",
        ["cluster", "resource", "quantity"],
        {(*key, field): getattr(load, field) for key, load in loads.items() for field in load.__struct_fields__},
    )
    yield create_cluster_family("cluster_workers", "Workers in the inventory", lambda item: item.worker_count)
    yield create_cluster_family("cluster_workers_up", "Workers in the epoch", lambda item: item.workers_up)
    yield create_family(
        "cluster_state",
        "1 for the cluster's state",
        ["cluster", "state"],
        {(name, cluster.state): 1 for name, cluster in overview.clusters.items()},
    )
    yield create_family(
        "cluster_domain",
        "1 for each failure domain of the cluster",
        ["cluster", "domain", "kind"],
        {
            (name, domain, overview.domain_kinds[domain]): 1
            for name, cluster in overview.clusters.items()
            for domain in cluster.domains
        },
    )
    yield create_pipeline_family("operators", "Operators in the pipeline", lambda item: item.operator_count)
    yield create_pipeline_family("shed_operators", "Operators without a worker", lambda item: item.shed_count)
    yield create_pipeline_family(
        "expected_loss_ratio", "Expected loss of the placement", lambda item: item.expected_loss
    )
    yield create_pipeline_family(
        "worst_case_coverage_ratio",
        "Least coverage of the first output after one failure and before its repair, where a standby epoch is allowed",
        lambda item: item.worst_case_coverage,
    )


def collect_output_metrics(trackers: Mapping[tuple[str, str], OutputTracker], now_ms: float) -> Iterator[Metric]:
    def create_output_family(name: str, description: str, get_value: Callable[[OutputTracker], float | None]) -> Metric:
        return create_family(
            name, description, ["pipeline", "output"], {key: get_value(item) for key, item in trackers.items()}
        )

    yield create_output_family(
        "coverage_ratio",
        "Coverage of the latest window, at most the recent mean during intermittent loss; 0 if late or skipped",
        lambda item: item.get_coverage(now_ms),
    )
    yield create_output_family(
        "lost_coverage_seconds_total",
        "Sum over windows of the window length times the coverage not delivered on time",
        lambda item: item.lost_coverage_seconds,
    )
    yield create_output_family(
        "result_latency_seconds",
        "Time from the end of the latest window to its result",
        lambda item: item.result.latency_ms / 1000 if item.result else None,
    )
    yield create_output_family("deadline_seconds", "The pipeline's deadline", lambda item: item.deadline_ms / 1000)
    yield create_output_family(
        "anomalies", "Anomalies in the latest window", lambda item: len(item.result.anomalies) if item.result else None
    )
    yield create_family(
        "result_value",
        "A statistic of the latest window's result, over its covered sources",
        ["pipeline", "output", "metric", "statistic"],
        {
            (*key, metric, statistic): getattr(statistics, statistic)
            for key, item in trackers.items()
            if item.result and item.samples.maxlen == RETAINED_WINDOW_COUNT and item.get_coverage(now_ms) is not None
            for metric, statistics in item.result.metrics.items()
            for statistic in statistics.__struct_fields__
        },
    )
    yield create_family(
        "windows_total",
        "Windows by outcome",
        ["pipeline", "output", "outcome"],
        {(*key, outcome): count for key, item in trackers.items() for outcome, count in item.window_counts.items()},
    )


def collect_alarm_metrics(rows: list[AlarmRow]) -> Iterator[Metric]:
    for state in ("active", "unknown"):
        values: dict[tuple[str, ...], float] = {(row.pipeline, row.definition.name): row.state == state for row in rows}
        yield create_family(f"alarm_{state}", f"1 if the alarm is {state}", ["pipeline", "alarm"], values)
