"""Small pipelines for the runtime's tests."""

from msgspec.structs import replace

from ridethrough.model.compiled_graph import compile_graph
from ridethrough.model.graph import build_graph
from ridethrough.model.inventory import Cluster, FailureDomain, Inventory
from ridethrough.model.pipeline import Operator, Output, Pipeline, Source


def make_pipeline(leaf_count=2, leaf_size=2, rate=None, **fields):
    """Leaves come first, then `root` and `classifier`, which both read every leaf."""
    names = [f"sub-{index}" for index in range(leaf_count * leaf_size)]
    leaves = [
        Operator(f"leaf-{index}", "aggregate", 10, sources=tuple(names[index * leaf_size : (index + 1) * leaf_size]))
        for index in range(leaf_count)
    ]
    inputs = tuple(leaf.name for leaf in leaves)
    consumers = (Operator("root", "aggregate", 10, inputs=inputs), Operator("classifier", "anomaly", 10, inputs=inputs))
    defaults = {
        "name": "grid",
        "window_ms": 1000,
        "deadline_ms": 1000,
        "sources": tuple(Source(name, 1.0 + index, rate) for index, name in enumerate(names)),
        "operators": (*leaves, *consumers),
        "outputs": (Output("root", 0.8), Output("classifier", 0.2)),
    }
    return Pipeline(**defaults | fields)


def make_graph(*arguments, **fields):
    return compile_graph(build_graph(make_pipeline(*arguments, **fields)))


def make_inventory(cluster_count=3, machines=2, capacity=200):
    return Inventory(
        failure_domains=tuple(FailureDomain(name=f"power-{index}", failure_probability=0.01) for index in range(3)),
        clusters=tuple(
            Cluster(
                name=f"c{index}",
                machines=machines,
                capacity=capacity,
                failure_probability=0.01 * (index + 1),
                domains=(f"power-{index % 3}",),
            )
            for index in range(cluster_count)
        ),
    )


def make_mixed_devices(pipeline):
    """Make the sources in turn a PMU, one without an angle, and one without a rate."""
    kinds = ({}, {"metrics": ("power",)}, {"rate": None})
    sources = tuple(replace(source, **kinds[index % len(kinds)]) for index, source in enumerate(pipeline.sources))
    return replace(pipeline, metrics=("power", "angle"), angle_metrics=("angle",), sources=sources)
