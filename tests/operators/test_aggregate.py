import numpy as np
import pytest

from ridethrough.model.data.result import build_statistics
from ridethrough.operators.aggregate import merge_summaries, summarize_leaves
from ridethrough.operators.moments import SourceWindows, reduce_sources
from tests.pipelines import make_graph


def summarize_sources(graph, sources, counts, values):
    windows = SourceWindows(
        np.array(sources), np.array(counts), np.zeros(len(sources), bool), np.array(values)[:, None]
    )
    return merge_summaries(
        [summary for _, summary in summarize_leaves(reduce_sources(windows, graph.is_angle), graph)], False
    )


@pytest.mark.parametrize("metrics", [("value",), ("power", "frequency", "voltage")])
@pytest.mark.parametrize("seed", range(5))
def test_merged_statistics_equal_those_of_all_readings(metrics, seed):
    rng = np.random.default_rng(seed)
    sources = rng.permutation(35)[:30]
    counts = rng.integers(1, 40, (len(sources), len(metrics)))
    values = rng.normal(1e6, 1e-3, counts.sum())  # a sum of squares would lose the whole variance
    summary = summarize_sources(make_graph(5, 7, metrics=metrics), sources, counts, values)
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
    graph = make_graph(1, 4)
    larger = summarize_sources(graph, [0, 1, 2], [[1], [1], [1]], [1.0, 2.0, 4.0])
    smaller = summarize_sources(graph, [2, 3], [[1], [1]], [4.0, 8.0])
    merged = merge_summaries([smaller, larger], False)
    assert (list(merged.covered), merged.moments[0][:2]) == ([0, 1, 2], (3, 7.0))


def compute_statistics(values, **fields):
    """Merge `values` as 2 leaves of 2 sources."""
    summary = summarize_sources(make_graph(**fields), range(4), [[len(values) // 4]] * 4, values)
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
