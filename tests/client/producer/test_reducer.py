import math
import statistics

import numpy as np
import pytest

from ridethrough.client.producer.reports import Outcome
from ridethrough.client.producer.sealed_rows import ROW_INSUFFICIENT
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.pipeline import Operator, Output
from ridethrough.operators import table_format as wire
from tests.pipelines import make_pipeline
from tests.table_plane import START_NS, START_TIME, compile_version, make_reducer, make_views

SECOND = 10**9
ALL = np.arange(4)


def make_view(**fields):
    pipeline = make_pipeline(**fields)
    return make_views([compile_version(pipeline)], [0] * len(pipeline.operators), [])[0]


def open_reducer(allowed_lateness_ms=100, **fields):
    reducer = make_reducer(make_view(**fields), allowed_lateness_ms=allowed_lateness_ms)
    assert seal_windows(reducer, START_NS, ALL, START_TIME) == []
    return reducer


def add_readings(reducer, source, seconds, wall_seconds=None, metric=0, value=1.0):
    times = START_NS + np.rint(np.array(seconds) * SECOND).astype(int)
    wall_time = START_TIME + (max(seconds) if wall_seconds is None else wall_seconds)
    report = reducer.add_readings(np.full(len(times), source), times, np.full(len(times), value), metric, wall_time)
    return list_outcomes(report)


def list_outcomes(report):
    return report.outcomes.tolist() or [Outcome.ACCEPTED] * report.accepted


def seal_windows(reducer, timestamps, sources, wall_time):
    reducer.advance_watermark(timestamps, sources, wall_time)
    return reducer.collect_sealed(wall_time)


def seal_by_clock(reducer, wall_time):
    reducer.advance_clock(wall_time)
    return reducer.collect_sealed(wall_time)


def report_unsealed(reducer, window, wall_time):
    reducer.discard_expired(wall_time)
    assert reducer.collect_sealed(wall_time) == []
    return reducer.report_unsealed(window, np.zeros(4, bool))


def describe_sealed(sealed):
    """Return, by window index and source, a row's count of the first metric or a report's kind."""
    names = {wire.SILENT: "silent", wire.INCOMPLETE: "incomplete"}
    names |= {kind | wire.UNSEALED: f"unsealed {name}" for kind, name in names.items()}
    described = {}
    for item in sealed:
        counts = ["incomplete" if row[0] & ROW_INSUFFICIENT else row.view(float)[1] for row in item.rows]
        values = [*counts, *(names[kind] for kind in item.reports >> wire.KIND_SHIFT)]
        for word, value in zip([*item.rows[:, 0], *item.reports], values, strict=True):
            key = item.window - START_TIME, int(word & wire.INDEX_MASK)
            assert key not in described
            described[key] = value
    return described


def draw_offsets(generator):
    """Return a series' timestamps in three windows: regular, rounded, jittered, or with dropouts."""
    count = int(generator.choice([3, 30, 90, 700]))
    offsets = np.arange(count) * 3 * SECOND // count
    offsets += generator.integers(1000, size=count) * (generator.random() < 0.3)
    return offsets[generator.random(count) >= generator.choice([0, 0.1])]


@pytest.mark.parametrize("seed", range(40))
def test_outcomes_rows_and_raw_readings_equal_a_dictionary_of_readings(seed):
    generator = np.random.default_rng(seed)
    leaves = Operator("raw", "custom", 1, ("sub-0", "sub-1")), Operator("plain", "aggregate", 1, ("sub-2", "sub-3"))
    fields = {"operators": leaves, "outputs": (Output("raw"), Output("plain")), "metrics": ("power", "voltage")}
    reducer = open_reducer(allowed_lateness_ms=60_000, deadline_ms=60_000, **fields)
    for start in (0, 3):  # the second round reuses the freed cells and segments
        parts = [(series, draw_offsets(generator) + start * SECOND) for series in range(8)]
        series = np.concatenate([np.full(len(offsets), index) for index, offsets in parts])
        offsets = np.concatenate([offsets for _, offsets in parts])
        repeats = generator.integers(len(series), size=len(series) // 3)
        delays = generator.exponential(generator.choice([1, 1e7, 1e10]), len(series) + len(repeats))
        delays[len(series) :] *= 10
        series, offsets = np.append(series, series[repeats]), np.append(offsets, offsets[repeats])
        order, values = (offsets + delays).argsort(), generator.normal(1e9, 1e-3, len(series))
        accepted, sealed, closed_ns = {}, [], start * SECOND
        calls = np.array_split(order, 9)
        for index, rows in enumerate(calls):
            expected = []
            for key, offset, value in zip(series[rows].tolist(), offsets[rows].tolist(), values[rows], strict=True):
                readings = accepted.setdefault((offset // SECOND, *divmod(key, 2)), {})
                outcome = Outcome.DUPLICATE if offset in readings else Outcome.ACCEPTED
                expected.append(Outcome.LATE if offset < closed_ns else outcome)
                readings |= {offset: value} if expected[-1] == Outcome.ACCEPTED else {}
            columns = series[rows] // 2, START_NS + offsets[rows], values[rows], series[rows] % 2
            assert list_outcomes(reducer.add_readings(*columns, START_TIME + 6)) == expected
            if index in (5, 8):
                closed_ns = (start + (1 if index == 5 else 3)) * SECOND
                sealed += seal_windows(reducer, START_NS + closed_ns, ALL, START_TIME + 6)

        assert sorted(describe_sealed(sealed)) == [(start + window, source) for window in range(3) for source in ALL]
        for item in sealed:
            window, raw = item.window - START_TIME, []
            item = item.take_rows(np.flatnonzero(item.rows[:, 0] & ROW_INSUFFICIENT == 0))
            complete = [source for source in ALL if all(accepted.get((window, source, metric)) for metric in (0, 1))]
            assert (item.rows[:, 0] & wire.INDEX_MASK).tolist() == complete
            for source, row in zip(complete, item.rows.view(float)[:, 1:].reshape(-1, 2, 6), strict=True):
                for metric, (count, total, minimum, maximum, squares, x_sum) in enumerate(row):
                    readings = accepted[window, source, metric]
                    numbers = list(readings.values())
                    assert (count, minimum, maximum) == (len(numbers), min(numbers), max(numbers))
                    assert total == pytest.approx(math.fsum(numbers), rel=1e-12)
                    assert squares == pytest.approx(statistics.pvariance(numbers) * count, rel=1e-9)
                    assert x_sum == pytest.approx(math.fsum(number - minimum for number in numbers), rel=1e-9)
                    raw += [[readings[time], time % SECOND] for time in sorted(readings) if source < 2]
            assert item.raw.tolist() == raw


@pytest.mark.parametrize("order", [slice(None), slice(None, None, -1)])
def test_a_long_series_detects_each_duplicate_in_either_order(order):
    reducer, seconds = open_reducer(), np.arange(200_000)[order] * 4e-6
    assert not any(add_readings(reducer, 0, seconds))
    assert set(add_readings(reducer, 0, seconds)) == {Outcome.DUPLICATE}
    assert add_readings(reducer, 0, np.tile(seconds + 1e-6, 2)) == [0] * 200_000 + [Outcome.DUPLICATE] * 200_000
    assert describe_sealed(seal_windows(reducer, START_NS + SECOND, ALL[:1], START_TIME + 1)) == {(0, 0): 400_000}


def test_the_point_of_an_angle_is_accurate_for_any_magnitude():
    generator, reducer = np.random.default_rng(0), open_reducer(angle_metrics=("value",), deadline_ms=10**6)
    angles = [*(np.arange(-8, 9) * np.pi / 2), *generator.normal(size=400) * 10.0 ** generator.integers(-3, 9, 400)]
    for window, angle in enumerate(angles):
        add_readings(reducer, 0, [window], value=angle)
        [sealed] = seal_windows(reducer, START_NS + (window + 1) * SECOND, ALL[:1], START_TIME + window)
        assert sealed.rows.view(float)[0, -2:] == pytest.approx([math.cos(angle), math.sin(angle)], abs=1e-15, rel=0)


def test_memory_does_not_grow_with_the_number_of_windows():
    reducer, generator, word_counts = open_reducer(), np.random.default_rng(0), []
    for window in range(30):
        add_readings(reducer, 0, window + generator.random(100), window + 1)
        seal_windows(reducer, START_NS + (window + 1) * SECOND, ALL, START_TIME + window + 1)
        word_counts.append(reducer.tables.stored_word_count)
    assert max(word_counts) == word_counts[0] <= 128


def test_each_refusal_has_its_outcome():
    reducer = open_reducer()
    sources, metrics = np.array([0, -1, 4, 0, 0, 0, 0, 0, 0]), np.array([0, 0, 0, 1, 0, 0, 0, 0, 0])
    times = START_NS + np.array([0, 0, 0, 0, -1, 6 * SECOND, 1, 2, 0])
    values = np.array([1, 1, 1, 1, 1, 1, math.nan, 1e101, 2])
    outcomes = reducer.add_readings(sources, times, values, metrics, START_TIME).outcomes
    names = "ACCEPTED UNKNOWN UNKNOWN UNKNOWN LATE FUTURE NON_FINITE OUT_OF_RANGE DUPLICATE"
    assert [Outcome(item).name for item in outcomes] == names.split()


@pytest.mark.parametrize(
    "call",
    [
        lambda reducer: reducer.add_readings(ALL, ALL[:3], np.zeros(4), 0, START_TIME),
        lambda reducer: seal_windows(reducer, START_NS, np.array([4]), START_TIME),
        lambda reducer: seal_windows(reducer, START_NS, np.array([-1]), START_TIME),
        lambda reducer: seal_windows(reducer, np.full(2, START_NS), ALL, START_TIME),
        lambda reducer: seal_windows(reducer, START_NS + 7 * SECOND, ALL, START_TIME),
    ],
)
def test_invalid_arguments_are_refused(call):
    with pytest.raises(InvalidInputError):
        call(open_reducer())


def test_event_time_seals_after_the_allowed_lateness_and_once_every_metric_has_passed():
    reducer = open_reducer(metrics=("power", "voltage"))
    for metric in (0, 1):
        add_readings(reducer, 0, [0.5, 1.05], metric=metric)
    assert not reducer.has_sealed_windows
    add_readings(reducer, 0, [1.1])
    assert seal_by_clock(reducer, START_TIME + 1.1) == [] and add_readings(reducer, 0, [0.9], 1.1) == [0]
    add_readings(reducer, 0, [1.1], metric=1, value=math.nan)  # an invalid value's timestamp counts too
    assert describe_sealed(seal_by_clock(reducer, START_TIME + 1.11)) == {(0, 0): 2}
    assert add_readings(reducer, 0, [0.95], 1.2) == [Outcome.LATE]


def test_a_fast_clock_seals_on_time_and_one_timestamp_ahead_seals_nothing():
    reducer = open_reducer()
    add_readings(reducer, 0, [0.5, 1.3, 1.4], 0.6)
    add_readings(reducer, 1, [0.5, 1.9], 0.6)
    assert seal_by_clock(reducer, START_TIME + 1.05) == []
    assert describe_sealed(seal_by_clock(reducer, START_TIME + 1.15)) == {(0, 0): 1}


def test_a_regular_source_whose_timestamps_jump_over_the_end_of_a_window_is_incomplete():
    reducer = open_reducer(rate=10, min_completeness=0.5)
    add_readings(reducer, 0, [*np.arange(6) / 10, 1.2])
    add_readings(reducer, 1, [*np.arange(4, 10) / 10, 1.2])
    sealed = seal_by_clock(reducer, START_TIME + 1.21)
    assert describe_sealed(sealed) == {(0, 1): 6} and sealed[0].rows[0, 0] & wire.ROW_BELOW_RATE
    add_readings(reducer, 0, 1.3 + np.arange(9) / 10)
    assert describe_sealed(reducer.collect_sealed(START_TIME + 1.9))[0, 0] == "incomplete"


def test_a_window_is_whole_only_if_it_was_observed_from_its_start_without_a_gap():
    reducer = make_reducer(make_view(deadline_ms=5000), allowed_lateness_ms=5000)
    for source, first in enumerate([0.0, 0.1, 0.0, 0.0]):
        add_readings(reducer, source, [first, 0.5, 1.5])
    reducer.declare_gap(START_NS + 1, np.array([2]), START_TIME)
    reducer.apply_fence(np.array([3]), START_NS + SECOND, START_NS + SECOND + 1)
    assert add_readings(reducer, 3, [0.7], 1.5) == [Outcome.LATE]
    described = describe_sealed(seal_windows(reducer, START_NS + 2 * SECOND, ALL, START_TIME + 2))
    whole = {(0, 0): 2, (1, 0): 1, (1, 1): 1, (1, 2): 1}
    assert described == whole | dict.fromkeys([(0, 1), (0, 2), (0, 3), (1, 3)], "incomplete")
    assert reducer.counters.unsealed == 7


def test_unsealed_sources_are_reported_and_their_readings_expire():
    reducer = open_reducer()
    add_readings(reducer, 0, [0.5])
    add_readings(reducer, 1, [0.1, 0.2, 0.5])
    seal_windows(reducer, START_NS + SECOND, np.array([0, 3]), START_TIME + 1)
    reported = describe_sealed([report_unsealed(reducer, START_TIME, START_TIME + 1.4)])
    assert reported == {(0, 1): "unsealed incomplete", (0, 2): "unsealed silent"} and reducer.counters.unsealed == 0
    report_unsealed(reducer, START_TIME + 1, START_TIME + 2.4)
    assert reducer.counters.unsealed == 3


def test_a_backlog_seals_only_the_windows_that_are_not_due():
    reducer = open_reducer()
    add_readings(reducer, 0, [0.5, 1.5, 2.5], 0.5)
    sealed = seal_windows(reducer, START_NS + 3 * SECOND, np.array([0]), START_TIME + 3.5)
    assert describe_sealed(sealed) == {(2, 0): 1}


def test_a_removed_source_is_refused_and_has_a_gap_when_it_returns():
    view, reducer = make_view(), open_reducer()
    reducer.set_sources(view.graph, view.catalog, np.array([0, 1, 2, -1, 3]), START_TIME + 0.1)
    assert add_readings(reducer, 3, [0.2]) == [Outcome.REMOVED] and add_readings(reducer, 4, [0.0, 0.2]) == [0, 0]
    reducer.set_sources(view.graph, view.catalog, np.array([0, 1, -1, 2, 3]), START_TIME + 0.3)
    add_readings(reducer, 3, [0.4])
    sealed = seal_windows(reducer, START_NS + SECOND, np.array([2, 3, 4]), START_TIME + 1)
    assert describe_sealed(sealed) == {(0, 3): "incomplete", (0, 4): 2}


def test_fence_times_describe_what_was_sealed_and_accepted_and_a_restart_gives_it_up():
    reducer = open_reducer(deadline_ms=5000)
    add_readings(reducer, 0, [0.5, 1.5])
    seal_windows(reducer, START_NS + SECOND, np.array([0]), START_TIME + 1.5)
    closed_times, start_times = reducer.find_fence_times(np.array([0, 1]))
    assert (closed_times - START_NS).tolist() == [SECOND, 0] and start_times.tolist() == [START_NS + 15 * 10**8 + 1, 1]
    reducer.restart_observation(np.array([0]))
    add_readings(reducer, 0, [2.5, 3.5])
    sealed = seal_windows(reducer, START_NS + 4 * SECOND, np.array([0]), START_TIME + 4)
    assert describe_sealed(sealed) == {(1, 0): "incomplete", (2, 0): "incomplete", (3, 0): 1}


def test_a_window_whose_readings_expired_stays_closed_after_the_clock_steps_back():
    reducer = open_reducer()
    add_readings(reducer, 0, [0.2])
    report_unsealed(reducer, START_TIME + 1, START_TIME + 2.4)
    assert add_readings(reducer, 0, [0.7]) == [Outcome.LATE]
    assert seal_windows(reducer, START_NS + SECOND, np.array([0]), START_TIME + 1) == []
