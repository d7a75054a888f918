"""`hold_ms` on the in-memory data plane, and against an independent model in `replay`."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from ridethrough.model.epoch.owners import InputKey, InputKind
from ridethrough.model.pipeline import Analytic, Output, Source
from tests.client.test_updates import make_version, start_plane
from tests.dataplane import WINDOW
from tests.pipelines import make_pipeline
from tests.replay.recordings import run_replay, write_parquet


def make_holding_version(hold_ms=4000, **fields):
    return replace(make_version("ab", deadline_ms=1000, **fields), sources=(Source("a", hold_ms=hold_ms), Source("b")))


@pytest.fixture
def plane():
    """Source `a` has had the value 7 at 0.5 s, which is the last of its first window's readings."""
    plane = start_plane(make_holding_version())
    plane.run_until(0.6)
    plane.add_readings(0, 0, {500: 7, 100: 1})
    return plane


def list_held_totals(plane, seconds):
    """Return the total of each window in which `a` is held."""
    plane.run_until(seconds)
    results = (result for result in plane.results if result.held == ["a"])
    return {result.window_start_ms // 1000 - WINDOW: result.metrics["value"].total for result in results}


def test_the_last_reading_is_held_without_a_watermark_until_it_is_too_old(plane):
    assert list_held_totals(plane, 8) == {1: 7, 2: 7, 3: 7}
    first, held, *_ = plane.results
    assert (first.held, first.metrics["value"].total, len(plane.results)) == ([], 4, 4)
    assert (held.metrics["value"].count, held.metrics["value"].sum, held.metrics["value"].mean) == (0, 0, None)
    assert (held.coverage, held.missing, held.below_rate, held.to_dict()["held"]) == (0.5, ["b"], [], ["a"])


def test_a_watermark_seals_a_held_window_at_once(plane):
    plane.add_readings(0, 1, {500: 1})
    plane.run_until(2)
    plane.set_watermark(2)
    assert list_held_totals(plane, 2.05) == {1: 7}


def test_a_declared_gap_ends_the_hold_until_the_next_reading(plane):
    plane.run_until(2.6)
    plane.producers[0].record_gap((WINDOW + 1) * 10**9, np.array([0]), plane.now)
    plane.run_until(3.9)
    plane.add_readings(0, 0, {3800: 9})
    assert list_held_totals(plane, 6) == {1: 7, 4: 9}


@pytest.mark.parametrize(
    ("readings", "expected"),
    [
        ({1900: 9}, {1: 7, 2: 9, 3: 9, 4: 9}),  # late
        ({500: 9}, {1: 7, 2: 7, 3: 7}),  # a repeat
        ({300: 9}, {1: 7, 2: 7, 3: 7}),  # late and not the last
        ({2550: math.nan}, {1: 7}),
        ({1900: math.inf}, {1: 7}),
        ({10**9: 9}, {1: 7, 2: 7, 3: 7}),  # a wrong timestamp
    ],
)
def test_a_refused_reading_leaves_no_superseded_value(plane, readings, expected):
    plane.run_until(2.6)
    assert not plane.add_readings(0, 0, readings).accepted
    assert list_held_totals(plane, 8) == expected


def test_a_reading_ahead_of_the_clock_is_held_only_after_its_window(plane):
    plane.add_readings(0, 0, {2500: 9})
    assert list_held_totals(plane, 5) == {1: 7, 3: 9}


def test_a_stalled_producer_reads_its_backlog_before_the_clock_seals(plane):
    plane.run_until(1.7)
    plane.run_at(2.7)
    assert plane.add_readings(0, 0, {1900: 9}).accepted
    assert list_held_totals(plane, 4) == {2: 9}


def test_a_new_owner_holds_only_its_own_readings(plane):
    plane.run_until(2.6)
    plane.send_epoch(plane.add_producer())
    plane.run_until(3.3)
    plane.add_readings(1, 0, {3200: 9})
    assert list_held_totals(plane, 7) == {1: 7, 4: 9, 5: 9}


@pytest.mark.parametrize("step", [2, 3600])
def test_a_clock_that_leads_briefly_blocks_no_subscription(step):
    plane = start_plane(make_holding_version(86_400_000))
    plane.add_readings(0, 0, {0: 7})
    plane.run_until(2.6)
    plane.clock_step = step
    plane.run_until(4.6)
    plane.clock_step = 0
    plane.run_until(8.2)
    plane.add_readings(0, 0, {8100: 9})
    assert list_held_totals(plane, 11).items() >= {1: 7, 9: 9}.items()
    assert max(result.window_start_ms // 1000 - WINDOW for result in plane.results) == 9


def test_an_update_keeps_a_hold_unless_the_source_had_none_in_between(plane):
    plane.run_until(1.6)
    plane.update_pipeline(make_holding_version(9000, min_completeness=0.5))
    plane.run_until(3.6)
    plane.update_pipeline(make_holding_version(None))
    plane.add_readings(0, 0, {3500: 9})
    plane.update_pipeline(make_holding_version(9000))
    assert list_held_totals(plane, 7) == {1: 7, 2: 7}


@pytest.mark.parametrize(("kind", "expected"), [("http", {1: 7, 2: 7}), ("kafka", {1: 7}), ("c37118", {})])
def test_the_clock_seals_only_an_input_whose_silence_is_no_outage(kind, expected):
    plane, source = start_plane(make_holding_version()), np.array([0])
    producer, key = plane.producers[0], InputKey(InputKind(kind), is_redundant=kind != "http")
    producer.claim_sources(source, plane.now, key)
    plane.run_until(0.6)
    assert producer.add_readings(source, 0, np.array([WINDOW * 10**9]), np.array([7.0]), plane.now, key).accepted
    plane.run_until(2)
    producer.set_watermark((WINDOW + 2) * 10**9, source, plane.now, key)
    assert list_held_totals(plane, 4) == expected


def compute_expected_means(source, rows, window):
    """Return the source's mean of each metric and the held metrics, or None if it is not covered."""
    means, held = {}, []
    for metric in source.metrics:
        readings = sorted(row[2:] for row in rows if row[:2] == (source.name, metric) and row[2] // 10**9 <= window)
        values = [value for time, value in readings if time // 10**9 == window and not math.isnan(value)]
        if not values and source.hold_ms and readings:
            (time, value), start_ns = readings[-1], window * 10**9
            if start_ns + 10**9 - source.hold_ms * 10**6 <= time < start_ns and not math.isnan(value):
                values, held = [value], [*held, metric]
        if not values or (metric not in held and len(values) < (source.rate or 0)):
            return None
        is_angle = metric == "angle"
        means[metric] = np.angle(np.exp(1j * np.array(values)).sum()) if is_angle else np.mean(values)
    return means, held


@pytest.mark.parametrize("seed", range(5))
def test_random_sparse_readings_equal_an_independent_model(tmp_path, seed):
    generator, metrics = np.random.default_rng(seed), ("power", "angle")
    pipeline = make_pipeline(3, 3, metrics=metrics, angle_metrics=("angle",), min_completeness=1.0)
    sources = [
        replace(item, metrics=metrics[: 1 + index % 2], rate=2 if index > 6 else None, hold_ms=index * 1300 or None)
        for index, item in enumerate(pipeline.sources)
    ]
    analytics = (Analytic("highest", "top_k", "root", "angle", k=9),)
    outputs = Output("leaf-1"), Output("root"), Output("classifier")
    pipeline = replace(pipeline, sources=tuple(sources), outputs=outputs, analytics=analytics)
    rows = [
        (item.name, metric, WINDOW * 10**9 + int(offset_ms) * 10**6, generator.choice([*range(-9, 9), math.nan]))
        for item in sources
        for metric in item.metrics
        for offset_ms in generator.choice([*range(0, 20_000, 100), *range(50_000, 60_000, 100)], 14, replace=False)
    ]
    results = run_replay(pipeline, write_parquet(tmp_path / "readings", rows))
    by_window = {(result.output, result.window_start_ms // 1000): result for result in results}
    for window in range(WINDOW, max(row[2] for row in rows) // 10**9 + 1):
        expected = {item.name: entry for item in sources if (entry := compute_expected_means(item, rows, window))}
        assert (("root", window) in by_window) == bool(expected)
        for result in (by_window[output, window] for output in ("root", "classifier", "highest") if expected):
            assert [result.source_names[index] for index in result.covered] == list(expected)
            assert result.held == [name for name, (_, held) in expected.items() if held]
            for metric, actual in result.metrics.items():
                measured = [name for name, (_, held) in expected.items() if metric not in held]
                values = [d for a, b, c, d in rows if a in measured and (b, c // 10**9) == (metric, window) and d == d]
                total = sum(means.get(metric, 0) for means, _ in expected.values())
                assert (actual.count, actual.sum, actual.total) == (len(values), sum(values), pytest.approx(total))
        if expected:
            angles = {name: means["angle"] for name, (means, _) in expected.items() if "angle" in means}
            assert {item["source"]: item["value"] for item in result.payload} == pytest.approx(angles)
    assert sum(bool(result.held) for result in results) > 50
