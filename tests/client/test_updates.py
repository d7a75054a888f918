"""Pipeline updates that meet open windows."""

from itertools import pairwise

import numpy as np
import pytest

from ridethrough.model.pipeline import Operator, Output, Pipeline, Source
from tests.client.producer.harness import ProducerPair
from tests.dataplane import WINDOW


def make_version(names="ab", rate=None, **fields):
    root = Operator("root", "aggregate", 1, sources=tuple(names))
    fields = {"window_ms": 1000, "deadline_ms": 3000} | fields
    sources = tuple(Source(name, rate=rate) for name in names)
    return Pipeline(name="grid", sources=sources, operators=(root,), outputs=(Output("root"),), **fields)


def start_plane(pipeline):
    plane = ProducerPair(pipeline)
    plane.crash_producer(plane.producers[1])
    return plane


def list_covered(result):
    return sorted(result.source_names[index] for index in result.covered)


def test_an_added_source_drops_no_other_sources_readings():
    plane = start_plane(make_version("ab"))
    plane.run_until(1)
    for source in range(2):
        plane.add_readings(0, source, {500: 1})
    plane.set_watermark(1, [0])
    plane.run_until(1.5)
    plane.update_pipeline(make_version("xyzab"))
    plane.set_watermark(1, [1])
    plane.run_until(4)
    assert list(map(list_covered, plane.results)) == [["a", "b"]]


def test_a_removed_and_restored_source_does_not_cover_its_truncated_window():
    plane = start_plane(make_version("ab"))
    plane.run_until(0.2)
    for source in range(2):
        plane.add_readings(0, source, {100: 1})
    plane.update_pipeline(make_version("b"))
    plane.run_until(1.1)
    plane.set_watermark(1, [0])
    plane.run_until(1.5)
    plane.update_pipeline(make_version("ab"))
    plane.set_watermark(1)
    plane.run_until(4)
    assert list(map(list_covered, plane.results)) == [["b"]]


@pytest.mark.parametrize(("before", "after", "expected"), [(0.5, 0.9, ["b", "c"]), (0.9, 0.5, ["a", "b", "c"])])
def test_a_result_applies_the_min_completeness_of_its_own_epoch(before, after, expected):
    plane = start_plane(make_version("abc", rate=10, min_completeness=before))
    plane.run_until(1)
    for source, step in enumerate((200, 100, 100)):
        plane.add_readings(0, source, dict.fromkeys(range(0, 1000, step), 1))
    plane.set_watermark(1, [0])
    plane.run_until(1.5)
    plane.update_pipeline(make_version("abc", rate=10, min_completeness=after))
    plane.set_watermark(1)
    plane.run_until(4)
    assert [(item.epoch, list_covered(item)) for item in plane.results] == [(plane.record.epoch.number, expected)]


def test_an_update_of_the_metrics_reopens_no_window_and_counts_what_it_discards():
    plane = start_plane(make_version("a"))
    plane.run_until(1.5)
    plane.add_readings(0, 0, {0: 1, 1100: 2, 1200: 4})
    plane.run_at(1.5)  # the claim is granted
    plane.update_pipeline(make_version("a", metrics=("value", "frequency")))
    assert plane.add_readings(0, 0, {950: 8}).late == 1
    plane.run_until(6)
    assert [result.metrics["value"].sum for result in plane.results] == [1]
    assert plane.producers[0].counters.unsealed == 2


def test_a_longer_deadline_reopens_no_window_whose_readings_were_refused():
    plane = start_plane(make_version("a", deadline_ms=1000))
    plane.run_until(2.5)
    assert plane.add_readings(0, 0, {0: 1}).late == 1
    plane.update_pipeline(make_version("a", deadline_ms=30_000))
    assert plane.add_readings(0, 0, {500: 2, 1000: 4, 2100: 8}).late == 1
    plane.run_until(3)
    assert [result.metrics["value"].sum for result in plane.results] == [4]


def test_a_shorter_deadline_makes_no_later_result_late_while_a_source_is_silent():
    plane = start_plane(make_version(deadline_ms=20_000))
    for window in range(8):
        plane.run_until(window + 0.5)
        if window == 4:
            plane.update_pipeline(make_version(deadline_ms=1000))
        plane.add_readings(0, 0, {1000 * window: 1})
        plane.seal_window(window)
    plane.run_until(9)
    assert [result.on_time for result in plane.results] == [True] * 8


def test_a_restored_window_length_repeats_no_result():
    plane = start_plane(make_version("a", deadline_ms=30_000))
    for start, window_ms in ((0, 1000), (2, 2000), (4, 1000)):
        plane.update_pipeline(make_version("a", window_ms=window_ms, deadline_ms=30_000))
        plane.run_until(start + 1.5)
        plane.add_readings(0, 0, {1000 * start: 1, 1000 * start + 1000: 1})
        plane.set_watermark(start + 2)
        plane.run_until(start + 1.9)
    starts = [(result.window_start_ms // 1000 - WINDOW, result.skipped_windows) for result in plane.results]
    assert starts == [(0, 0), (1, 0), (2, 0), (4, 0), (5, 0)]


@pytest.mark.parametrize("seed", range(8))
def test_random_updates_never_truncate_a_window_nor_uncover_an_unchanged_source(seed):
    rng, plane = np.random.default_rng(seed), start_plane(make_version("abcs"))
    values = {"a": 1, "b": 100, "c": 10_000}  # `s` is silent
    for tick in range(150):
        plane.run_until(tick / 10 + 0.01)
        if tick < 100 and rng.random() < 0.08:
            names = rng.permutation(["a", *(name for name in "bcs" if rng.random() < 0.7)]).tolist()
            fields = {"deadline_ms": int(rng.choice([1000, 3000])), "min_completeness": float(rng.choice([0.1, 0.9]))}
            plane.update_pipeline(make_version(names, [None, 5, 10][rng.integers(3)], **fields))
        for index, value in enumerate(values.values()):
            plane.add_readings(0, index, {100 * tick: value})
    assert [result.window_start_ms // 1000 - WINDOW for result in plane.results][:11] == list(range(11))
    for result in plane.results:
        assert result.on_time and "a" in list_covered(result)
        assert result.metrics["value"].sum == 10 * sum(values[name] for name in list_covered(result))


def run_metric_updates(seed, draw_fields):
    """Send every metric of `a` and, 300 ms behind, of `b`, while `s` is silent. Return the results."""
    rng, plane = np.random.default_rng(seed), start_plane(make_version("abs", metrics=tuple("xyz")))
    values = {"x": 1, "y": 100, "z": 10_000}
    for tick in range(150):
        plane.run_until(tick / 10 + 0.01)
        if tick < 80 and rng.random() < 0.08:
            plane.update_pipeline(make_version("abs", **draw_fields(rng)))
        for index, metric in enumerate(plane.producers[0].sealer.graph.metrics):
            for source in range(2):
                plane.add_readings(0, source, {100 * (tick - 3 * source): values[metric]}, index)
    for result in plane.results:
        count = (result.window_end_ms - result.window_start_ms) // 100 * len(result.covered)
        assert {name: item.sum for name, item in result.metrics.items()} == {
            name: count * values[name] for name in result.metrics
        }
    return plane.results


@pytest.mark.parametrize("seed", range(4))
def test_reordering_the_metrics_loses_no_window(seed):
    results = run_metric_updates(seed, lambda rng: {"metrics": tuple(rng.permutation(list("xyz")).tolist())})
    actual = [(result.window_start_ms // 1000 - WINDOW, list_covered(result)) for result in results]
    assert actual[:11] == [(window, ["a", "b"]) for window in range(11)]


@pytest.mark.parametrize("seed", range(8))
def test_random_updates_of_metrics_and_window_length_never_truncate_nor_repeat_a_window(seed):
    def draw_fields(rng):
        metrics = rng.permutation(list("xyz"))[: rng.integers(1, 4)]
        return {"metrics": tuple(metrics.tolist()), "window_ms": int(rng.choice([500, 1000, 1000, 2000]))}

    results = run_metric_updates(seed, draw_fields)
    assert all(first.window_end_ms <= second.window_start_ms for first, second in pairwise(results))
    assert results[-1].window_end_ms >= (WINDOW + 11) * 1000 and list_covered(results[-1]) == ["a", "b"]
