"""The inventories, pipeline versions and readings of a schedule."""

import math
import zlib

from ridethrough.model.inventory import Cluster, FailureDomain, Inventory
from ridethrough.model.pipeline import Operator, Output, Pipeline, Source

MAIN_PIPELINE, SECOND_PIPELINE = "grid", "feeder"
VERSION_COUNT = 6
READINGS_PER_WINDOW = 2
DEMAND = 10  # of every operator, so that whether a set of operators fits never depends on the packing
MAX_OPERATOR_COUNT = 8  # of both pipelines
DOMAIN_COUNT = 3


def build_inventory(schedule):
    operators_per_machine = math.ceil(MAX_OPERATOR_COUNT / schedule.utilization / sum(schedule.cluster_sizes))
    domains = tuple(FailureDomain(name=f"power-{index}", failure_probability=0.01) for index in range(DOMAIN_COUNT))
    clusters = tuple(
        Cluster(
            name=f"c{index}",
            machines=size,
            capacity=size * operators_per_machine * DEMAND,
            failure_probability=0.01 * (index + 1),
            domains=(domains[index % DOMAIN_COUNT].name,),
        )
        for index, size in enumerate(schedule.cluster_sizes)
    )
    return Inventory(failure_domains=domains, clusters=clusters)


def build_main_pipeline(schedule, version):
    """Versions: 1 reorders the sources, 2 regroups them, 3 replaces one, 4 adds a metric, 5 reorders the operators."""
    names = [f"sub-{index}" for index in range(6)]
    if version == 3:
        names = [*names[1:], "sub-6"]
    groups = [names[index::3] if version == 2 else names[2 * index : 2 * index + 2] for index in range(3)]
    operators = [
        *(Operator(f"leaf-{index}", "aggregate", DEMAND, sources=tuple(group)) for index, group in enumerate(groups)),
        Operator("district", "aggregate", DEMAND, inputs=("leaf-0", "leaf-1")),
        Operator("root", "aggregate", DEMAND, inputs=("district", "leaf-2")),
        Operator("classifier", "anomaly", DEMAND, inputs=("leaf-1", "leaf-2"), parameters={"warmup_windows": 2}),
    ]
    return _build_pipeline(
        schedule,
        names[::-1] if version == 1 else names,
        name=MAIN_PIPELINE,
        metrics=("voltage", "value") if version == 4 else ("value",),
        operators=tuple(operators[::-1] if version == 5 else operators),
        outputs=(Output("root", 0.8), Output("classifier", 0.2)),
    )


def build_superset_pipeline(schedule):
    """It is never deployed. It has the names of all versions, by which the history records what senders sent."""
    names = [f"sub-{index}" for index in range(7)]
    operators = (Operator("root", "aggregate", DEMAND, sources=tuple(names)),)
    fields = {"metrics": ("value", "voltage"), "operators": operators, "outputs": (Output("root"),)}
    return _build_pipeline(schedule, names, name=MAIN_PIPELINE, **fields)


def build_second_pipeline(schedule):
    names = ("sub-0", "sub-9")
    operators = (
        Operator("leaf-0", "aggregate", DEMAND, sources=names),
        Operator("root", "aggregate", DEMAND, inputs=("leaf-0",)),
    )
    return _build_pipeline(schedule, names, name=SECOND_PIPELINE, operators=operators, outputs=(Output("root"),))


def _build_pipeline(schedule, source_names, **fields):
    rate = READINGS_PER_WINDOW * 1000 / schedule.window_ms if schedule.has_declared_rates else None
    sources = tuple(Source(name, 1.0 + get_source_number(name), rate) for name in source_names)
    timing = {"window_ms": schedule.window_ms, "deadline_ms": schedule.deadline_ms}
    return Pipeline(sources=sources, standby_epoch=schedule.standby_epoch, **timing, **fields)


def get_source_number(name):
    return int(name.removeprefix("sub-"))


def compute_reading(pipeline_name, source_name, metric, timestamp):
    """Return a pseudo-random positive integer, so that sums are exact and any wrong reading changes them."""
    return 1.0 + zlib.crc32(f"{pipeline_name} {source_name} {metric} {timestamp}".encode()) % 1_000_000
