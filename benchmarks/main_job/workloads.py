"""The main job's workloads. `benchmarks.main_job.analytics` has the one with stateful operators."""

import numpy as np
from msgspec.structs import replace

from ridethrough.model.pipeline import AGGREGATE_KIND, Output
from ridethrough.testbed.workload import make_grid_workload

FRAME_RATES, FRAME_RATE_SHARES = (30.0, 50.0, 60.0, 120.0), (0.4, 0.2, 0.3, 0.1)  # of C37.118, with a mean of 52
WIDE_FRAME_RATES, WIDE_FRAME_RATE_SHARES = (50.0, 60.0, 120.0), (0.2, 0.38, 0.42)  # with a mean of 83
WIDE_METRICS = tuple(f"channel-{index:02d}" for index in range(16))


def make_reference(seed, scale=1, **options):
    sizes = {"source_count": 40_000, "readings_per_second": 2_000_000, "operator_count": 3000, "cluster_count": 60}
    return make_grid_workload(seed, **{name: round(size * scale) for name, size in sizes.items()} | options)


def assign_rates(pipeline, seed, frame_rates, shares):
    rates = np.random.default_rng(seed).choice(frame_rates, len(pipeline.sources), p=shares).tolist()
    sources = tuple(replace(source, rate=rate) for source, rate in zip(pipeline.sources, rates, strict=True))
    return replace(pipeline, sources=sources)


def make_fast(seed, **options):
    pipeline, inventory = make_reference(seed, **options)
    pipeline = assign_rates(pipeline, seed, FRAME_RATES, FRAME_RATE_SHARES)
    return replace(pipeline, window_ms=100, deadline_ms=250), inventory


def make_fastest(seed, **options):
    """A source needs 50 readings/s to have one in each window."""
    pipeline, inventory = make_reference(seed, **options)
    return replace(assign_rates(pipeline, seed, (50.0,), (1.0,)), window_ms=20, deadline_ms=100), inventory


def make_wide(seed, scale=1, **options):
    """10,000 PMUs of 8 to 16 metrics, at 10 million readings/s. Each area is an output too."""
    pipeline, inventory = make_reference(seed, scale, source_count=round(10_000 * scale), **options)
    pipeline = assign_rates(pipeline, seed, WIDE_FRAME_RATES, WIDE_FRAME_RATE_SHARES)
    counts = np.random.default_rng([seed, 1]).integers(8, 17, len(pipeline.sources)).tolist()
    sources = tuple(replace(s, metrics=WIDE_METRICS[:count]) for s, count in zip(pipeline.sources, counts, strict=True))
    areas = [operator.name for operator in pipeline.operators if operator.name.startswith("area-")]
    outputs = (*pipeline.outputs, *(Output(name, 0.2 / len(areas)) for name in areas))
    fields = {"sources": sources, "metrics": WIDE_METRICS, "outputs": outputs}
    return replace(pipeline, window_ms=100, deadline_ms=250, **fields), inventory


def make_tenfold(seed, scale=1, **options):
    return make_reference(seed, scale=10 * scale, **options)


def keep_aggregates(pipeline):
    operators = tuple(operator for operator in pipeline.operators if operator.kind == AGGREGATE_KIND)
    names = {operator.name for operator in operators}
    return replace(pipeline, operators=operators, outputs=tuple(o for o in pipeline.outputs if o.operator in names))


WORKLOADS = {
    "reference": make_reference,
    "fast": make_fast,
    "20ms": make_fastest,
    "wide": make_wide,
    "tenfold": make_tenfold,
}
