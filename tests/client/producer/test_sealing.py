from collections import defaultdict

import numpy as np
import pytest
from msgspec.structs import replace

from ridethrough.client.producer import tables
from ridethrough.client.producer.reducer import StreamReducer
from ridethrough.client.producer.reports import Outcome
from ridethrough.client.producer.sealed_rows import ROW_INSUFFICIENT
from ridethrough.model.compiled_graph import build_catalog, compile_graph
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.graph import build_graph
from ridethrough.model.pipeline import Source
from ridethrough.operators import table_format as wire
from tests.pipelines import make_pipeline

START = 1_800_000_000  # Unix seconds, and so the index of a 1 s window
SOURCE_COUNT = 4
UNEVEN_OFFSETS = np.arange(0, 1000, 20) + np.arange(50) % 2 * 3  # even ones would need no memory


def to_nanoseconds(offset_ms):
    return START * 10**9 + np.asarray(offset_ms, dtype=np.int64) * 10**6


def list_covered_counts(sealed):
    return sealed.list_counts()[sealed.rows[:, 0] & ROW_INSUFFICIENT == 0, 0].tolist()


def list_reports(sealed, kind):
    return (sealed.reports[sealed.reports >> wire.KIND_SHIFT == kind] & wire.INDEX_MASK).tolist()


class Sealer(StreamReducer):
    def __init__(self, allowed_lateness_ms=100, leaf_kind="custom", **fields):
        """A user-defined leaf makes the rows carry their raw readings."""
        pipeline = make_pipeline(**fields)
        operators = tuple(replace(item, kind=leaf_kind) if item.sources else item for item in pipeline.operators)
        graph = build_graph(replace(pipeline, operators=operators))
        super().__init__(compile_graph(graph), allowed_lateness_ms, 5000)
        self.set_sources(self.graph, build_catalog(graph), np.arange(SOURCE_COUNT), START)
        self.catalog, self.incomplete = build_catalog(graph), set()

    def remove_sources(self, is_removed):
        self.set_sources(self.graph, self.catalog, np.where(is_removed, -1, np.arange(SOURCE_COUNT)), START)

    def send_readings(self, sources, offsets_ms, values, metric=0, wall_time=START + 1.9):
        return self.add_readings(
            np.array(sources), to_nanoseconds(offsets_ms), np.array(values, float), metric, wall_time
        )

    def set_watermark(self, offset_ms, sources=range(SOURCE_COUNT)):
        self.advance_watermark(int(to_nanoseconds(offset_ms)), np.array(sources), START)

    def take_sealed(self):
        """Return the sorted values by (window offset, source, metric). Reports of that kind go to `incomplete`."""
        taken = {}
        for sealed in self.collect_sealed(START):
            self.incomplete |= {(sealed.window - START, source) for source in list_reports(sealed, wire.INCOMPLETE)}
            parts = np.split(sealed.raw[:, 0], sealed.list_counts().cumsum())
            for (row, metric), count in np.ndenumerate(sealed.list_counts()):
                if count:
                    key = sealed.window - START, sealed.row_sources[row], metric
                    taken[key] = sorted(parts[row * sealed.metric_count + metric])
        return taken


def test_event_time_seals_a_window_only_after_the_allowed_lateness_of_every_metric():
    sealer = Sealer(metrics=("power", "frequency"))
    sealer.set_watermark(0)
    sealer.send_readings([0, 0], [0, 1100], [1, 2])
    sealer.send_readings([0, 0], [500, 1099], [3, 4], metric=1)
    assert sealer.take_sealed() == {}
    sealer.send_readings([0], [1100], [5], metric=1)
    assert sealer.take_sealed() == {(0, 0, 0): [1], (0, 0, 1): [3]}


def test_a_window_that_was_observed_only_in_part_is_never_sealed():
    sealer = Sealer()
    sealer.send_readings([0, 1, 1], [0, 1, 1500], [1, 2, 3])
    sealer.set_watermark(2000)
    assert sealer.take_sealed() == {(0, 0, 0): [1], (1, 1, 0): [3]}
    assert (sealer.incomplete, sealer.counters.unsealed) == ({(0, 1)}, 1)


def test_a_source_that_was_removed_for_part_of_a_window_does_not_cover_it():
    sealer = Sealer()
    sealer.send_readings([0, 1], [0, 0], [1, 2])
    sealer.remove_sources(np.arange(SOURCE_COUNT) == 0)
    assert sealer.send_readings([0], [300], [4]).removed == 1
    sealer.set_watermark(0)
    sealer.remove_sources(np.zeros(SOURCE_COUNT, bool))
    sealer.send_readings([0, 0], [600, 1200], [8, 16])
    sealer.set_watermark(2000)
    assert sealer.take_sealed() == {(0, 1, 0): [2], (1, 0, 0): [16]}
    assert (sealer.incomplete, sealer.counters.unsealed) == ({(0, 0)}, 2)


def test_the_wall_clock_seals_nothing():
    sealer = Sealer()
    sealer.send_readings([0], [0], [1])
    sealer.discard_expired(START + 1.9)
    assert sealer.take_sealed() == {}


def test_a_discarded_window_stays_closed_when_the_clock_steps_back():
    sealer = Sealer()
    sealer.send_readings([0], [0], [1])
    sealer.discard_expired(START + 60)
    assert sealer.send_readings([0], [500], [2]).late == 1


def test_bad_readings_are_refused_individually_and_seal_nothing():
    sealer = Sealer()
    sealer.set_watermark(0)
    report = sealer.send_readings([0] * 5, [10, -1, 72 * 365 * 86_400_000, 20, 30], [1, 2, 4, np.nan, np.inf], 0, START)
    assert (report.accepted, report.late, report.future, report.non_finite) == (1, 1, 1, 2)
    assert report.refused.tolist() == [1, 2, 3, 4]
    assert sealer.take_sealed() == {}
    with pytest.raises(InvalidInputError, match="max_lead_ms"):
        sealer.set_watermark(60_000)
    sealer.set_watermark(1000)
    assert sealer.take_sealed() == {(0, 0, 0): [1]}


@pytest.mark.parametrize("seed", range(8))
def test_each_accepted_reading_is_sealed_exactly_once(seed):
    rng = np.random.default_rng(seed)
    sealer = Sealer(metrics=("power", "frequency"))
    sealer.set_watermark(0)
    expected, actual = defaultdict(list), {}
    for time_ms in range(0, 4000, 2 if seed % 2 else 50):
        size, metric = rng.integers(1, 30), rng.integers(2)
        sources, offsets = rng.integers(SOURCE_COUNT, size=size), time_ms + rng.integers(-200, 200, size)
        values = rng.random(size)
        refused = sealer.send_readings(sources, offsets, values, metric).refused
        for index in set(range(size)) - set(refused.tolist()):
            expected[offsets[index] // 1000, sources[index], metric].append(values[index])
        sealed = sealer.take_sealed()
        assert not sealed.keys() & actual.keys()
        actual |= sealed
    sealer.set_watermark(5000)
    assert actual | sealer.take_sealed() == {key: sorted(values) for key, values in expected.items()}


def test_a_repeated_identity_is_refused_in_any_call_and_order():
    sealer = Sealer(metrics=("power", "frequency"))
    sealer.set_watermark(0)
    assert sealer.send_readings([0, 0, 1, 0], [0, 200, 0, 0], [1, 2, 4, 8]).refused.tolist() == [3]
    report = sealer.send_readings([0, 0, 0], [200, 100, 100], [16, 32, 64], metric=np.array([0, 0, 1]))
    assert (report.accepted, report.duplicate, report.refused.tolist()) == (2, 1, [0])
    sealer.set_watermark(1000)
    assert sealer.take_sealed() == {(0, 0, 0): [1, 2, 32], (0, 0, 1): [64], (0, 1, 0): [4]}


@pytest.mark.parametrize("seed", range(4))
def test_long_shuffled_series_with_repeats_keep_the_first_value_of_each_identity(seed):
    rng, sealer, expected = np.random.default_rng(seed), Sealer(window_ms=10_000), {}
    sealer.set_watermark(0)
    for _ in range(6):
        sources, offsets, values = rng.integers(3, size=5000), rng.integers(9000, size=5000), rng.random(5000)
        report = sealer.send_readings(sources, offsets, values, wall_time=START + 9)
        kept = [expected.setdefault(key[:2], key[2]) for key in zip(sources, offsets, values, strict=True)]
        assert report.refused.tolist() == np.flatnonzero(kept != values).tolist()
        assert report.duplicate == len(report.refused)
    sealer.set_watermark(10_000)
    actual = {key[1]: values for key, values in sealer.take_sealed().items()}
    assert actual == {index: sorted(value for key, value in expected.items() if key[0] == index) for index in range(3)}


@pytest.mark.parametrize("is_forgotten", [False, True])
def test_a_reading_far_behind_its_series_is_counted_or_else_uncovers_its_window(monkeypatch, is_forgotten):
    if is_forgotten:
        monkeypatch.setattr(tables, "MIN_FORGETTING_WORDS", 0)
    sealer = Sealer(leaf_kind="aggregate", window_ms=60_000)
    for second in range(50):
        sealer.send_readings([0] * 50, 1000 * second + UNEVEN_OFFSETS, [1] * 50, wall_time=START + second + 1)
    report = sealer.send_readings([0, 0, 1], [1, 39_985, 0], [4, 8, 16], wall_time=START + 50)
    assert (report.late, report.refused.tolist()) == ((1, [0]) if is_forgotten else (0, []))
    sealer.advance_watermark(int(to_nanoseconds(60_000)), np.arange(2), START + 60)
    (sealed,) = sealer.collect_sealed(START + 60)
    assert list_covered_counts(sealed) == ([1] if is_forgotten else [2502, 1])


@pytest.mark.parametrize("lag_ms", [0, 600])
def test_one_future_timestamp_affects_no_other_reading(lag_ms):
    sealer = Sealer()
    for offset in range(0, 6200, 100):
        wall_time = START + (offset + lag_ms + 1) / 1000
        sealer.advance_clock(wall_time)
        assert sealer.send_readings([0], [offset], [1], wall_time=wall_time).accepted == 1
        if offset == 700:
            assert sealer.send_readings([0], [4150], [1], wall_time=wall_time).accepted == 1
    assert [len(values) for values in sealer.take_sealed().values()] == [10, 10, 10, 10, 11, 10]


def test_a_source_with_a_fast_clock_is_sealed_when_the_fleet_time_gets_there():
    sealer = Sealer()
    sealer.send_readings([0] * 4, [0, 900, 1100, 3000], [1, 2, 4, 8], wall_time=START)
    sealer.advance_clock(START + 1.09)
    assert sealer.take_sealed() == {}
    assert sealer.clock_seal_time - START == pytest.approx(1.1, abs=1e-3)
    sealer.advance_clock(START + 1.11)
    assert sealer.clock_seal_time - START == pytest.approx(2.1, abs=1e-3)
    assert sealer.take_sealed() == {(0, 0, 0): [1, 2]}


def test_a_gap_invalidates_the_open_windows_before_it_whatever_the_watermark():
    sealer = Sealer()
    sealer.send_readings([0, 0, 1], [0, 1200, 1000], [1, 2, 4])
    sealer.declare_gap(int(to_nanoseconds(1500)), np.array([0]), START)
    sealer.set_watermark(1000)
    sealer.send_readings([0, 0], [1600, 2000], [8, 16])
    sealer.set_watermark(3000)
    assert sealer.take_sealed() == {(0, 0, 0): [1], (1, 1, 0): [4], (2, 0, 0): [16]}
    assert (sealer.incomplete, sealer.counters.unsealed) == ({(1, 0)}, 2)


def test_invalid_indices_magnitudes_and_units_are_reported():
    sealer = Sealer()
    report = sealer.send_readings([-1, 4, 0, 0, 0], range(5), [1, 1, 1, -1e101, 1e100], np.array([0, 0, 1, 0, 0]))
    assert (report.unknown, report.out_of_range, report.accepted, report.hint) == (3, 1, 1, "")
    report = sealer.add_readings(np.array([0]), np.array([START * 1000]), np.ones(1), 0, START)
    assert report.late == 1 and "milliseconds" in report.hint


@pytest.mark.parametrize("seed", range(3))
def test_a_long_window_is_reduced_as_it_fills_and_stays_accurate(monkeypatch, seed):
    monkeypatch.setattr(tables, "MIN_FORGETTING_WORDS", 0)
    rng = np.random.default_rng(seed)
    sealer = Sealer(leaf_kind="aggregate", window_ms=300_000, metrics=("power", "angle"), angle_metrics=("angle",))
    offsets, word_counts = np.arange(0, 315_000, 20), []
    power, angles = 1e9 + rng.normal(0, 1e-6, len(offsets)), np.pi + rng.normal(offsets / 1e6, 0.1)
    for rows in np.split(np.arange(len(offsets)), 315):
        wall_time, rows = START + offsets[rows[-1]] / 1000, rng.permutation(rows)
        for metric, values in enumerate((power, np.angle(np.exp(1j * angles)))):
            assert sealer.send_readings([0] * len(rows), offsets[rows], values[rows], metric, wall_time).accepted == 50
        word_counts.append(sealer.tables.stored_word_count)
    (sealed,) = sealer.collect_sealed(START)
    assert 8 * max(word_counts) < 16 * 2 * len(offsets) / 5 and not sealed.rows[0, 0] & wire.ROW_HAS_RAW
    actual_power, actual_angle = sealed.rows.view(float)[0, 1:].reshape(2, -1)
    resultant = np.exp(1j * angles[:15_000]).mean()
    assert (actual_power[wire.ROW_COUNT], actual_power[wire.ROW_MAXIMUM]) == (15_000, power[:15_000].max())
    assert actual_power[wire.ROW_SQUARES] / 15_000 == pytest.approx((power[:15_000] - 1e9).var(), rel=1e-9, abs=0)
    assert complex(*actual_angle[wire.ROW_X_SUM :]) / 15_000 == pytest.approx(resultant)
    assert actual_angle[wire.ROW_SQUARES] / 15_000 == pytest.approx(1 - abs(resultant) ** 2)


def test_a_reading_of_one_metric_is_no_observation_of_another():
    sealer = Sealer(metrics=("power", "frequency"))
    sealer.send_readings([0] * 3, [0, 500, 1000], [1, 2, 4], metric=1)
    sealer.send_readings([0] * 2, [500, 1000], [8, 16])
    sealer.set_watermark(2000)
    assert sealer.take_sealed() == {(1, 0, 0): [16], (1, 0, 1): [4]}
    assert (sealer.incomplete, sealer.counters.unsealed) == ({(0, 0)}, 3)


@pytest.mark.parametrize(
    ("offset_ms", "value", "is_observed"), [(-50, 1, True), (0, np.nan, True), (-(10**7), 1, False)]
)
def test_a_refused_reading_is_an_observation_unless_it_is_very_old(offset_ms, value, is_observed):
    sealer = Sealer()
    columns = np.zeros(2, int), to_nanoseconds([offset_ms, 50]), np.array([value, 2.0])
    assert sealer.add_readings(*columns, 0, START + 1.9, is_forwarded=True).refused.tolist() == [0]
    sealer.set_watermark(1000)
    assert sealer.take_sealed() == ({(0, 0, 0): [2]} if is_observed else {})


def test_a_non_finite_value_seals_the_previous_window():
    sealer = Sealer()
    sealer.send_readings([0, 0], [0, 1100], [1, np.nan])
    assert sealer.take_sealed() == {(0, 0, 0): [1]}


@pytest.mark.parametrize("is_resent", [False, True])
@pytest.mark.parametrize("refused_count", [1, 3])
def test_a_window_whose_tail_was_refused_as_future_is_whole_only_after_a_retry(refused_count, is_resent):
    sealer, columns = Sealer(window_ms=10_000), ([0] * 10, range(0, 10_000, 1000), [1] * 10)
    assert sealer.send_readings(*columns, wall_time=START + 4.5 - refused_count).future == refused_count
    if is_resent:
        assert sealer.send_readings(*columns, wall_time=START + 9).accepted == refused_count
    sealer.send_readings([0], [11_000], [1], wall_time=START + 10.5)
    sealer.advance_watermark(int(to_nanoseconds(10_000)), np.arange(1), START + 10.5)
    (sealed,) = sealer.collect_sealed(START + 10.5)
    assert list_covered_counts(sealed) == ([10] if is_resent else [])


@pytest.mark.parametrize("call_size", [1, 4])
@pytest.mark.parametrize("omitted_ms", [None, 6000, 7000, 8000, 9000])
def test_a_window_is_whole_only_if_each_future_reading_is_sent_again(omitted_ms, call_size):
    sealer, offsets = Sealer(window_ms=10_000), list(range(0, 10_000, 1000))
    for start in 2 * list(range(0, 10, call_size)):
        call = offsets[start : start + call_size]
        sealer.send_readings([0] * len(call), call, [1] * len(call), wall_time=START + 0.5)
    retry = [offset for offset in offsets[6:] if offset != omitted_ms]
    assert sealer.send_readings([0] * len(retry), retry, [1] * len(retry), wall_time=START + 9).accepted == len(retry)
    sealer.advance_watermark(int(to_nanoseconds(10_000)), np.arange(1), START + 10.5)
    assert list_covered_counts(sealer.collect_sealed(START + 10.5)[0]) == ([] if omitted_ms else [10])


def test_one_refused_future_timestamp_leaves_its_window_whole():
    sealer = Sealer(window_ms=10_000)
    assert sealer.send_readings([0, 0], [0, 7777], [1, 1], wall_time=START).future == 1
    sealer.send_readings([0, 0], [5000, 10_100], [1, 1], wall_time=START + 10.2)
    assert list_covered_counts(sealer.collect_sealed(START + 10.2)[0]) == [2]


def test_one_future_timestamp_seals_nothing_between_two_batches():
    sealer = Sealer(window_ms=10_000, deadline_ms=5000)
    sealer.send_readings([0] * 9, [*range(0, 8000, 1000), 11_000], [1] * 9, wall_time=START + 7)
    sealer.advance_clock(START + 11.5)
    assert sealer.send_readings([0, 0], [8000, 9000], [1, 1], wall_time=START + 12).accepted == 2


def test_a_float_lateness_seals_at_exact_window_boundaries():
    sealer, counts = Sealer(50.0, window_ms=250), defaultdict(int)
    for offset in range(0, 2200, 10):
        sealer.send_readings([0, 1], [offset + 150, offset], [1, 1], wall_time=START + offset / 1000 + 0.2)
        for (_, source, _), values in sealer.take_sealed().items():
            counts[source, len(values)] += 1
    assert counts == {(0, 25): 8, (1, 25): 8}


def test_a_metric_that_a_source_does_not_declare_is_refused_and_not_required():
    sources = tuple(Source(f"sub-{index}", metrics=("power",)) for index in range(SOURCE_COUNT))
    sealer = Sealer(metrics=("power", "frequency"), sources=sources)
    assert sealer.send_readings([0] * 3, [0, 0, 1100], [1, 2, 4], np.array([0, 1, 0])).unknown == 1
    assert list_covered_counts(sealer.collect_sealed(START)[0]) == [1]


def test_the_reading_that_ends_a_pause_seals_at_once():
    sealer = Sealer(deadline_ms=10_000)
    for offset in (0, 100, 4100):
        sealer.send_readings([0], [offset], [1], wall_time=START + 3 + offset / 1000)
    assert sealer.take_sealed() == {(0, 0, 0): [1, 1]}


def test_no_reading_within_a_long_allowed_lateness_is_refused(monkeypatch):
    monkeypatch.setattr(tables, "MIN_FORGETTING_WORDS", 0)
    sealer = Sealer(45_000, "aggregate", window_ms=60_000)
    for second in range(50):
        sealer.send_readings([0] * 50, 1000 * second + UNEVEN_OFFSETS, [1] * 50, wall_time=START + second + 1)
    assert sealer.send_readings([0], [6001], [1], wall_time=START + 50).accepted == 1


def test_reordering_the_metrics_of_a_sealed_window_reorders_its_raw_readings():
    sealer = Sealer(metrics=tuple("xyz"))
    sealer.set_watermark(0)
    sealer.send_readings([0, 0, 0, 0, 1, 1], range(6), range(6), np.array([0, 1, 1, 2, 0, 2]))
    sealer.set_watermark(1000)
    sealed = sealer.collect_sealed(START)[0].reorder_metrics(np.array([1, 2, 0]))
    assert sealed.list_raw_counts().tolist() == [[2, 1, 1], [0, 1, 1]]
    assert sealed.raw[:, 0].tolist() == [1, 2, 3, 0, 5, 4]


def test_a_sealed_window_without_readings_is_listed_once_from_the_start_of_its_observation():
    sealer = Sealer(deadline_ms=10_000)
    sealer.set_watermark(0, [0, 1, 2])
    sealer.send_readings([0, 0, 1], [0, 2000, 1500], [1, 2, np.nan])
    sealer.set_watermark(3000)
    reports = [
        (sealed.window - START, list_reports(sealed, wire.SILENT), list_reports(sealed, wire.INCOMPLETE))
        for sealed in sealer.collect_sealed(START + 3)
    ]
    assert reports == [(0, [1, 2], []), (1, [0, 2], [1]), (2, [1, 2], [])]
    assert sealer.collect_sealed(START + 3) == []


def test_a_fence_closes_the_sealed_windows_and_uncovers_those_with_a_former_owner_s_readings():
    sealer = Sealer(deadline_ms=10_000)
    sealer.set_watermark(0)
    sealer.send_readings([0, 1], [0, 0], [1, 2])
    sealer.apply_fence(np.array([0]), *to_nanoseconds([1000, 1001]).tolist())
    assert sealer.send_readings([0] * 3, [500, 1500, 2000], [4, 8, 16], wall_time=START + 2).late == 1
    sealer.set_watermark(3000)
    assert sealer.take_sealed() == {(0, 1, 0): [2], (2, 0, 0): [16]}
    assert [times.tolist() for times in sealer.find_fence_times(np.array([0]))] == [
        [to_nanoseconds(3000)],
        [to_nanoseconds(2000) + 1],
    ]


def test_a_report_has_the_outcome_of_each_reading():
    report = Sealer().send_readings([0, 0, 0, 9], [0, 0, 1, 0], [1, 1, np.nan, 1])
    assert report.outcomes.tolist() == [Outcome.ACCEPTED, Outcome.DUPLICATE, Outcome.NON_FINITE, Outcome.UNKNOWN]


@pytest.mark.parametrize("seed", range(4))
def test_a_row_has_each_accepted_reading_once_while_timestamps_are_forgotten_and_merged(monkeypatch, seed):
    monkeypatch.setattr(tables, "MIN_FORGETTING_WORDS", 0)
    rng, accepted, refused, row_count = np.random.default_rng(seed), defaultdict(dict), defaultdict(set), 0
    sealer = Sealer(3000, "custom" if seed % 4 == 0 else "aggregate", window_ms=30_000, deadline_ms=60_000)
    sealer.set_watermark(0)
    for time_ms in range(0, 100_000, 1000):
        sources = rng.integers(SOURCE_COUNT, size=4000)
        delays = rng.random(4000) * np.array([0, 2500, 2500, 15_000])[sources]
        offsets, values = time_ms + rng.integers(1000, size=4000) - delays.astype(int), rng.integers(99, size=4000)
        outcomes = sealer.send_readings(sources, offsets, values, wall_time=START + time_ms / 1000).outcomes
        for source, offset, value, outcome in np.stack([sources, offsets, values, outcomes], axis=1).tolist():
            readings = accepted[offset // 30_000, source]
            assert outcome in (Outcome.LATE, Outcome.DUPLICATE if offset in readings else Outcome.ACCEPTED)
            if outcome == Outcome.ACCEPTED:
                readings[offset] = value
            elif outcome == Outcome.LATE:
                refused[source].add(offset)
        for sealed in sealer.collect_sealed(START + time_ms / 1000):
            for source, row in zip(sealed.row_sources, sealed.rows.view(float), strict=True):
                readings, row_count = accepted[sealed.window - START // 30, source], row_count + 1
                assert (row[1 + wire.ROW_COUNT], row[1 + wire.ROW_SUM]) == (len(readings), sum(readings.values()))
            keys = [(sealed.window - START // 30, source) for source in sealed.row_sources if seed % 4 == 0]
            assert sealed.raw[:, 0].tolist() == [value for key in keys for _, value in sorted(accepted[key].items())]
    assert row_count >= 9 and not any(offset >= 0 for source in range(3) for offset in refused[source])
