from collections import defaultdict

import numpy as np
import pytest

from ridethrough.client.buffer import sort_stably
from ridethrough.client.sealer import ProducerCounters, WindowSealer
from ridethrough.model.errors import InvalidInputError
from tests.pipelines import make_layout

START = 1_800_000_000  # Unix seconds, and so the index of a 1 s window
SOURCE_COUNT = 4


def to_nanoseconds(offset_ms):
    return START * 10**9 + np.asarray(offset_ms, dtype=np.int64) * 10**6


class Sealer(WindowSealer):
    def __init__(self, **fields):
        super().__init__(make_layout(**fields), 100, 5000, ProducerCounters())
        self.update_sources(np.zeros(SOURCE_COUNT, bool))

    def send_readings(self, sources, offsets_ms, values, metric=0, wall_time=START):
        return self.add_readings(
            np.array(sources), to_nanoseconds(offsets_ms), np.array(values, float), metric, wall_time
        )

    def set_watermark(self, offset_ms, sources=range(SOURCE_COUNT)):
        self.advance_watermark(int(to_nanoseconds(offset_ms)), np.array(sources), START)

    def take_sealed(self):
        """Return the sorted values by (window offset, source, metric)."""
        taken = {}
        for sealed in self.collect_sealed(np.arange(SOURCE_COUNT)[::-1].copy()):
            readings = sealed.take_readings(np.arange(len(sealed.sources)))
            segments = iter(np.split(readings[:, 0], sealed.counts.cumsum()[:-1]))
            for source in sealed.sources.tolist():
                for metric in range(sealed.counts.shape[1]):
                    if values := sorted(next(segments)):
                        taken[sealed.window - START, source, metric] = values
        return taken


def test_event_time_seals_a_window_only_after_the_allowed_lateness_of_every_metric():
    sealer = Sealer(metrics=("power", "frequency"))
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


def test_a_source_that_was_removed_for_part_of_a_window_does_not_cover_it():
    sealer = Sealer()
    sealer.send_readings([0, 1], [0, 0], [1, 2])
    sealer.update_sources(np.arange(SOURCE_COUNT) == 0)
    assert sealer.send_readings([0], [300], [4]).removed == 1
    sealer.set_watermark(0)
    sealer.update_sources(np.zeros(SOURCE_COUNT, bool))
    sealer.send_readings([0, 0], [600, 1200], [8, 16])
    sealer.set_watermark(2000)
    assert sealer.take_sealed() == {(0, 1, 0): [2], (1, 0, 0): [16]}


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
    report = sealer.send_readings([0] * 5, [10, -1, 72 * 365 * 86_400_000, 20, 30], [1, 2, 4, np.nan, np.inf])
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
        if seed >= 2 and time_ms % 1000 == 100 * seed:
            sealer.split_prefix(START + time_ms // 1000, rng.permutation(SOURCE_COUNT))
        sealed = sealer.take_sealed()
        assert not sealed.keys() & actual.keys()
        actual |= sealed
    sealer.set_watermark(5000)
    assert actual | sealer.take_sealed() == {key: sorted(values) for key, values in expected.items()}


def test_radix_sort_handles_keys_above_16_bits():
    keys = np.random.default_rng(0).integers(400_000, size=50_000)
    assert (sort_stably(keys, 400_000) == keys.argsort(kind="stable")).all()
