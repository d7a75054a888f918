"""The workload and scenario of `ridethrough demo`, sized for two cores."""

from msgspec.structs import replace

from ridethrough.model.inventory import Inventory
from ridethrough.model.pipeline import Pipeline
from ridethrough.model.scenario import Action, Scenario, TimelineEvent
from ridethrough.testbed.cluster import ClusterOptions
from ridethrough.testbed.scenario import ScenarioOptions
from ridethrough.testbed.workload import make_grid_workload

_FRAME_RATE = 50.0
_FAULT_PHASE = 0.95  # of a window
_GATEWAY_CLUSTERS = ("cluster-007", "cluster-001")  # the first is in the power domain in which the solver puts the root


def make_demo_workload(is_fast: bool) -> tuple[Pipeline, Inventory]:
    pipeline, inventory = make_grid_workload(
        source_count=2_000, readings_per_second=100_000, operator_count=150, cluster_count=10, machines=2
    )
    if is_fast:
        sources = tuple(replace(source, rate=_FRAME_RATE) for source in pipeline.sources)
        pipeline = replace(pipeline, sources=sources, window_ms=100, deadline_ms=250)
    return pipeline, inventory


def make_demo_options(is_fast: bool) -> ScenarioOptions:
    cluster = ClusterOptions(gateway_clusters=_GATEWAY_CLUSTERS)
    return ScenarioOptions(cluster=cluster, ingest="c37118" if is_fast else "http")


def make_demo_scenario(duration_s: float) -> Scenario:
    return Scenario(
        duration_s=duration_s,
        timeline=(
            TimelineEvent(duration_s // 4, Action.CRASH, "root:power", phase=_FAULT_PHASE),
            TimelineEvent(duration_s * 0.55, Action.RESTART, "root:power"),
        ),
    )
