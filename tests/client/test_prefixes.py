import numpy as np
import pytest

from ridethrough.transport.messages import Batch, Pong, PrefixBatch, Stage, SuffixBatch
from tests.dataplane import DataPlane
from tests.pipelines import make_pipeline


def start_plane(pipeline=None, slots=(0, 1, 0, 0), **options):
    """By default, sources 0 and 1 go to one worker, and 2 and 3 to another."""
    plane = DataPlane(pipeline or make_pipeline(), 3, **options)
    plane.assign_operators(slots)
    for index, producer in enumerate(plane.producers):
        producer._router.min_prefix_readings = 1
        plane.set_watermark(0, producer_index=index)
    plane.run_at(0.1)
    return plane


def send_window(plane):
    """Source 0 has a reading in both segments, 1 and 2 only in the prefix, and 3 only in the suffix."""
    plane.send_readings([0, 1, 2], [1, 2, 4])
    plane.run_at(0.95)
    plane.send_readings([0, 3], [8, 16])
    plane.set_watermark(1)
    plane.run_at(1.0)


def get_count_and_sum(plane):
    return plane.get_root_partial().summary.moments[0][:2]


def test_only_the_suffix_is_sent_after_the_seal():
    plane = start_plane()
    send_window(plane)
    kinds = (PrefixBatch, SuffixBatch, Batch)
    sent = [[np.frombuffer(batch.readings).tolist() for batch in plane.list_delivered(kind)] for kind in kinds]
    assert sent == [[[1, 2], [4]], [[8], []], [[16]]]
    assert get_count_and_sum(plane) == (5, 31)


def test_a_prefix_is_in_no_result_until_its_source_is_sealed():
    plane = start_plane()
    plane.send_readings([0, 1, 2, 3], [1, 2, 4, 8])
    plane.run_at(0.95)
    plane.set_watermark(1, [1])
    for seconds in (1.0, 1.6, 1.8):
        plane.run_at(seconds)
    assert list(plane.get_root_partial().summary.covered) == [1] and get_count_and_sum(plane) == (1, 2)


def test_a_suffix_without_its_prefix_covers_nothing():
    def drop_first_prefix(message):
        return None if type(message) is PrefixBatch and len(message.below_rate) == 2 else message

    plane = start_plane(filter_message=drop_first_prefix)
    send_window(plane)
    plane.run_at(1.8)
    assert list(plane.get_root_partial().summary.covered) == [2, 3] and get_count_and_sum(plane) == (2, 20)


def test_a_worker_of_an_earlier_release_gets_only_whole_source_windows():
    plane = start_plane(filter_message=lambda message: Pong() if type(message) is Pong else message)
    send_window(plane)
    assert not plane.list_delivered(PrefixBatch) + plane.list_delivered(SuffixBatch)
    assert get_count_and_sum(plane) == (5, 31)


@pytest.mark.parametrize("first_index", [0, 1])
def test_a_suffix_is_never_joined_to_the_prefix_of_a_redundant_producer(first_index):
    plane = start_plane(producer_count=2)
    plane.send_readings([0], [1])
    plane.send_readings([0, 0], [1, 2], producer_index=1)
    plane.run_at(0.95)
    plane.send_readings([0, 0], [2, 4])
    plane.send_readings([0], [4], producer_index=1)
    for seconds, index in ((1.0, first_index), (1.1, 1 - first_index)):
        plane.set_watermark(1, producer_index=index)
        plane.run_at(seconds)
    plane.run_at(1.8)
    assert len(plane.list_delivered(SuffixBatch)) == 2 and get_count_and_sum(plane) == (3, 7)


def test_completeness_is_judged_on_both_segments():
    plane = start_plane(make_pipeline(rate=2, min_completeness=1))
    send_window(plane)
    assert list(plane.get_root_partial().summary.covered) == [0] and get_count_and_sum(plane) == (2, 9)


@pytest.mark.parametrize("seed", range(40))
def test_statistics_are_exact_wherever_the_window_is_split_and_whenever_leaves_move(seed):
    rng, metrics = np.random.default_rng(seed), ("power", "frequency")[: 1 + seed % 2]
    plane = start_plane(make_pipeline(4, 3, metrics=metrics), rng.integers(3, size=6))
    sent = [[] for _ in metrics]
    for seconds in (0.5, 0.93, 0.96, 0.99, 1.0, 1.1, 1.2):
        for metric, chunks in enumerate(sent if seconds < 1 else []):
            sources = rng.permutation(12) if seconds == 0.99 else rng.integers(12, size=rng.integers(1, 30))
            chunks.append((sources, 50 + rng.normal(0, 0.001, len(sources))))
            plane.send_readings(*chunks[-1], metric)
        if seconds >= 1:
            plane.set_watermark(1, None if seconds == 1.2 else rng.choice(12, 5, replace=False))
        if rng.random() < 0.4:
            plane.assign_operators(rng.integers(3, size=6))
        plane.run_at(seconds)
    partial = plane.get_root_partial()
    assert partial.stage == Stage.COMPLETE
    for moments, chunks in zip(partial.summary.moments, sent, strict=True):
        sources, values = map(np.concatenate, zip(*chunks, strict=True))
        total = (np.bincount(sources, values) / np.bincount(sources)).sum()
        expected = (len(values), values.sum(), values.min(), values.max(), len(values) * values.var(), total)
        assert moments == pytest.approx(expected, rel=1e-9, abs=0)
