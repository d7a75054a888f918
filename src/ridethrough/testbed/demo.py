"""The workload and scenario of `ridethrough demo`, sized for two cores."""

from ridethrough.model.inventory import Inventory
from ridethrough.model.pipeline import Pipeline
from ridethrough.model.scenario import Action, Scenario, TimelineEvent
from ridethrough.testbed.cluster import ClusterOptions
from ridethrough.testbed.scenario import ScenarioOptions
from ridethrough.testbed.workload import make_grid_workload

_FAULT_PHASE = 0.95  # 50 ms before a window ends
_GATEWAY_CLUSTERS = ("cluster-007", "cluster-001")  # the first is in the power domain in which the solver puts the root


def make_demo_workload() -> tuple[Pipeline, Inventory]:
    return make_grid_workload(
        source_count=2_000, readings_per_second=100_000, operator_count=150, cluster_count=10, machines=2
    )


def make_demo_options() -> ScenarioOptions:
    return ScenarioOptions(cluster=ClusterOptions(gateway_clusters=_GATEWAY_CLUSTERS), ingest="http")


def make_demo_scenario(duration_s: float) -> Scenario:
    return Scenario(
        duration_s=duration_s,
        timeline=(
            TimelineEvent(duration_s // 4, Action.CRASH, "root:power", phase=_FAULT_PHASE),
            TimelineEvent(duration_s * 0.55, Action.RESTART, "root:power"),
        ),
    )
