import numpy as np
import pytest
from msgspec.structs import replace

from ridethrough.model.data.result import build_statistics
from ridethrough.model.pipeline import Output
from ridethrough.operators.aggregate import merge_summaries
from tests.pipelines import make_pipeline
from tests.table_plane import (
    START_NS,
    START_TIME,
    TablePlane,
    TableProducer,
    compile_version,
    make_ownership,
    make_views,
)


def summarize_sources(pipeline, sources, counts, values):
    """Merge the summaries that the tables compute for the leaves. `values` are ordered by source and metric."""
    leaves, counts = pipeline.operators[:-2], np.array(counts)
    version = compile_version(replace(pipeline, operators=leaves, outputs=tuple(Output(leaf.name) for leaf in leaves)))
    views = make_views([version], [0] * len(leaves), [make_ownership("grid", {(1,): range(len(pipeline.sources))})])
    plane, producer = TablePlane(views), TableProducer(views[0], 1)
    producer.set_watermark(START_NS, producer.indices, START_TIME)
    segments = np.split(np.array(values, float), counts.cumsum()[:-1])
    for (row, metric), segment in zip(np.ndindex(counts.shape), segments, strict=True):
        columns = np.full(len(segment), sources[row]), START_NS + np.arange(len(segment)), segment
        producer.reducer.add_readings(*columns, metric, START_TIME)
    plane.queue += producer.set_watermark(START_NS + 10**9, producer.indices, START_TIME + 1)
    plane.run_until(1.0)
    return merge_summaries([partials[-1][1].summary for partials in plane.partials.values()], False)


@pytest.mark.parametrize("metrics", [("value",), ("power", "frequency", "voltage")])
@pytest.mark.parametrize("seed", range(5))
def test_merged_statistics_equal_those_of_all_readings(metrics, seed):
    rng = np.random.default_rng(seed)
    sources = rng.permutation(35)[:30]
    counts = rng.integers(1, 40, (len(sources), len(metrics)))
    values = rng.normal(1e6, 1e-3, counts.sum())  # a sum of squares would lose the whole variance
    summary = summarize_sources(make_pipeline(5, 7, metrics=metrics), sources, counts, values)
    assert set(summary.covered) == set(sources.tolist())
    segments = np.split(values, counts.cumsum()[:-1])
    for index, metric in enumerate(metrics):
        own_segments = segments[index :: len(metrics)]
        expected, actual = np.concatenate(own_segments), build_statistics(metrics, summary.moments)[metric]
        assert (actual.count, actual.min, actual.max) == (len(expected), expected.min(), expected.max())
        assert actual.sum == pytest.approx(expected.sum(), rel=1e-14)
        assert actual.stddev == pytest.approx(expected.std(), rel=1e-5)
        assert actual.total == pytest.approx(sum(segment.mean() for segment in own_segments), rel=1e-14)


def test_an_overlapping_input_is_left_out_whole():
    pipeline = make_pipeline(1, 4)
    larger = summarize_sources(pipeline, [0, 1, 2], [[1], [1], [1]], [1.0, 2.0, 4.0])
    smaller = summarize_sources(pipeline, [2, 3], [[1], [1]], [4.0, 8.0])
    merged = merge_summaries([smaller, larger], False)
    assert (list(merged.covered), merged.moments[0][:2]) == ([0, 1, 2], (3, 7.0))


def compute_statistics(values, **fields):
    """Merge `values` as 2 leaves of 2 sources."""
    summary = summarize_sources(make_pipeline(**fields), range(4), [[len(values) // 4]] * 4, values)
    return build_statistics(("value",), summary.moments)["value"]


def test_the_deviation_is_accurate_at_the_resolution_of_the_values():
    values = 1e9 + np.random.default_rng(0).normal(0, 1e-6, 400)
    assert compute_statistics(values).stddev == pytest.approx((values - 1e9).std(), rel=1e-12, abs=0)


def test_the_largest_accepted_values_give_finite_statistics():
    statistics = compute_statistics([1e100, 1e100, 1e100, -1e100, 1e100, -1e100, -1e100, -1e100])
    assert (statistics.mean, statistics.stddev) == (0, pytest.approx(1e100))


def test_angles_wrap_around_within_and_between_sources_and_leaves():
    statistics = compute_statistics([3.1, 3.1, 3.1, -3.1, -3.1, -3.1, -3.1, 3.1], angle_metrics=("value",))
    assert abs(statistics.mean) == pytest.approx(np.pi)
    assert statistics.stddev == pytest.approx(np.sqrt(-2 * np.log(-np.cos(3.1))))
    assert compute_statistics(np.arange(4) * np.pi / 2, angle_metrics=("value",)).stddev == pytest.approx(6, abs=0.1)
