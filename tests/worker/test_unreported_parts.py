"""A window is not covered without the part of a producer that cannot seal it, or that has crashed."""

import math

import numpy as np
import pytest

from ridethrough.client.producer import reading_log
from ridethrough.transport.messages import Batch
from tests.dataplane import WINDOW, DataPlane
from tests.pipelines import make_pipeline

SOURCES = np.zeros(1, int)


class Producers:
    """Three producers of one source. A tick lasts 100 ms."""

    def __init__(self, **fields):
        self.plane = DataPlane(make_pipeline(1, 1, **fields), worker_count=2, producer_count=3)
        self.results = self.plane.add_subscriber().add_subscription("root").results
        self.cores = list(self.plane.producers)
        self.plane.assign_operators([0] * 3)

    def iterate_ticks(self, count):
        for step in range(10 * count):
            self.plane.run_at(step / 100)
            if step % 10 == 5:
                yield step // 10

    def send_reading(self, index, tick, metric=0, is_forwarded=True):
        timestamps = np.array([WINDOW * 10**9 + tick * 10**8 + 4 * 10**7])
        arguments = SOURCES, timestamps, np.ones(1), metric, self.plane.now.wall, is_forwarded
        assert self.cores[index].sealer.add_readings(*arguments).accepted

    def send_watermark(self, index, tick, is_forwarded=False):
        timestamp = WINDOW * 10**9 + tick * 10**8
        self.cores[index].sealer.advance_watermark(timestamp, SOURCES, self.plane.now.wall, is_forwarded)

    def crash_producer(self, index):
        self.plane.producers.remove(self.cores[index])

    def get_counts(self, metric="value"):
        return {item.window_start_ms // 1000 - WINDOW: item.metrics[metric].count for item in self.results}


@pytest.mark.parametrize("was_redundant", [False, True])
def test_a_reduced_part_of_a_producer_that_missed_the_window_s_start_uncovers_it(monkeypatch, was_redundant):
    monkeypatch.setattr(reading_log, "MAX_RAW_WINDOW_READINGS", 2)
    producers = Producers()
    for tick in producers.iterate_ticks(60):
        if tick == 32:
            producers.cores[1].sealer.declare_gap(
                int(producers.plane.now.wall * 1e9), SOURCES, producers.plane.now.wall
            )
        for index in [1] if tick in (34, 36, 38) else [0, 1] if tick == 41 or (was_redundant and tick < 32) else [0]:
            producers.send_reading(index, tick)
    assert [producers.get_counts().get(window) for window in (2, 3)] == [10, None]


@pytest.mark.parametrize("stray_tick", [53, 153])
def test_a_producer_with_an_old_unsealed_window_claims_a_later_one(stray_tick):
    producers = Producers(metrics=("value", "frequency"), deadline_ms=15_000)
    for tick in producers.iterate_ticks(320):
        producers.send_reading(int(tick in (23, stray_tick)), tick)
        producers.send_reading(0, tick, metric=1)
    assert [producers.get_counts()[window] for window in (2, stray_tick // 10)] == [10, 10]


@pytest.mark.parametrize(
    ("metrics", "updated_metrics"),
    [(("value",), ("frequency", "value")), (("frequency", "value"), ("value",)), (("a", "value"), ("value", "b"))],
)
def test_a_producer_that_gets_an_update_of_the_metrics_late_keeps_its_part(metrics, updated_metrics):
    producers = Producers(metrics=metrics)
    for tick in producers.iterate_ticks(60):
        if tick == 24:
            producers.cores[1].follower.handle_message = lambda link, message, now: None
            producers.plane.update_pipeline(make_pipeline(1, 1, metrics=updated_metrics))
        elif tick == 37:
            del producers.cores[1].follower.handle_message
            producers.plane.send_epoch(producers.cores[1])
        for metric in range(len(producers.cores[index := int(tick in (33, 35))].sealer.graph.metrics)):
            producers.send_reading(index, tick, metric)
    assert producers.get_counts()[3] == 10


@pytest.mark.parametrize("period", [1, 5])
@pytest.mark.parametrize("crash_tick", [31, 34])
def test_a_successor_s_watermark_does_not_cover_the_window_of_a_crash(crash_tick, period):
    producers = Producers()
    for tick in producers.iterate_ticks(70):
        if tick == crash_tick:
            producers.crash_producer(0)
        producers.send_watermark(index := int(tick >= crash_tick), tick // 10 * 10)
        if tick % period == 0:
            producers.send_reading(index, tick, is_forwarded=False)
    assert producers.get_counts() == dict.fromkeys((0, 1, 2, 4, 5), 10 // period)


@pytest.mark.parametrize("period", [1, 10])
def test_a_successor_that_replays_the_window_of_a_crash_covers_it(period):
    producers = Producers()
    for tick in producers.iterate_ticks(70):
        if tick == 36:
            producers.crash_producer(0)
        producers.send_watermark(index := int(tick >= 36), tick // 10 * 10)
        for sent_tick in range(30, 37) if tick == 36 else [tick]:
            if sent_tick % period == 0:
                producers.send_reading(index, sent_tick, is_forwarded=False)
    assert producers.get_counts() == dict.fromkeys(range(6), 10 // period)


@pytest.mark.parametrize("close_tick", [30, 33, 42])
def test_a_successor_with_a_late_first_reading_covers_the_window_after_a_close(close_tick):
    producers = Producers()
    for tick in producers.iterate_ticks(70):
        producers.send_watermark(index := int(tick > 33), tick // 10 * 10)
        if tick % 10 > 5:
            producers.send_reading(index, tick, is_forwarded=False)
        if tick == close_tick:
            producers.cores[0].end_input(producers.plane.now)
            producers.plane.run_at(producers.plane.now.monotonic)
            producers.crash_producer(0)
    assert producers.get_counts() == dict.fromkeys(range(6), 4)


@pytest.mark.parametrize("has_watermarks", [False, True])
@pytest.mark.parametrize(
    ("moves", "crash", "leaf_move_tick", "window"),
    [
        ({37: 1, 52: 0, 57: 1}, (57, 0), None, 5),  # returns to a producer that had it two windows ago
        ({38: 1, 41: 0}, (41, 1), None, 4),  # the crashed producer had sealed neither of its two windows
        ({30: 1, 47: 0}, (47, 1), 51, 4),  # the leaf moves before the remaining copy is sealed
        ({35: 1, 37: 0, 43: 1}, (45, 0), 56, 4),  # the leaf moves after it has timed out
    ],
)
def test_a_sender_that_moves_from_a_crashed_producer_does_not_cover_that_window(
    moves, crash, leaf_move_tick, window, has_watermarks
):
    producers, index = Producers(), 0
    for tick in producers.iterate_ticks(90):
        if tick == crash[0]:
            producers.crash_producer(crash[1])
        if tick == leaf_move_tick:
            producers.plane.assign_operators([1] * 3)
        producers.send_reading(index := moves.get(tick, index), tick)
        if has_watermarks:
            producers.send_watermark(index, tick + 1, is_forwarded=True)
    counts = producers.get_counts()
    assert (counts.get(window), counts[7], set(counts.values())) == (None, 10, {10})


def test_a_split_source_does_not_wait_longer_for_a_producer_that_has_closed():
    producers = Producers()
    for tick in producers.iterate_ticks(70):
        if tick == 35:
            producers.cores[1].end_input(producers.plane.now)
            producers.plane.run_at(producers.plane.now.monotonic)
            producers.crash_producer(1)
        producers.send_reading(0 if tick % 2 else 1 if tick < 35 else 2, tick)
    assert [
        result.latency_ms < 400 for result in producers.results if result.window_start_ms >= (WINDOW + 4) * 1000
    ] == [True] * 2


@pytest.mark.xfail(reason="W71: the new leaf cannot know of the crashed producer", raises=AssertionError, strict=True)
def test_a_sender_that_moves_from_a_producer_that_crashes_with_its_leaf_does_not_cover_that_window():
    producers = Producers()
    for tick in producers.iterate_ticks(60):
        if tick == 35:
            producers.crash_producer(0)
            producers.plane.disconnect_worker(0)
            producers.plane.assign_operators([1] * 3, incarnations=producers.plane.record.epoch.incarnations * [0, 1])
            producers.send_watermark(1, 30, is_forwarded=True)
        producers.send_reading(int(tick >= 35), tick)
    assert producers.get_counts().get(3, 10) == 10


@pytest.mark.parametrize("move_tick", [39, 41, 44])
@pytest.mark.parametrize("stop_tick", [32, 36, 38])
@pytest.mark.parametrize("has_closed", [False, True])
def test_a_redundant_producer_s_restart_and_a_move_of_the_leaf_lose_no_window(has_closed, stop_tick, move_tick):
    producers = Producers()
    for tick in producers.iterate_ticks(80):
        if tick == stop_tick:
            if has_closed:
                producers.cores[1].end_input(producers.plane.now)
                producers.plane.run_at(producers.plane.now.monotonic)
            producers.crash_producer(1)
        if tick == move_tick:
            producers.plane.assign_operators([1] * 3)
        for index in [0, 1] if tick < stop_tick else [0, 2] if tick >= stop_tick + 7 else [0]:
            producers.send_reading(index, tick)
    assert producers.get_counts() == dict.fromkeys(range(1, 7), 10)


@pytest.mark.parametrize("move_tick", [41, 42])
def test_a_copy_that_precedes_a_required_handover_does_not_also_require_a_restarted_producer(move_tick):
    producers = Producers()
    handovers = next(iter(producers.plane.workers.values()))._dataflow.handovers
    for tick in producers.iterate_ticks(80):
        if tick == 36:
            producers.cores[1].end_input(producers.plane.now)
            producers.plane.run_at(producers.plane.now.monotonic)
            producers.crash_producer(1)
            next(reversed(producers.plane.workers.values()))._dataflow.handovers._batches.clear()  # it is no backup
        elif tick == move_tick:
            handovers.advance = lambda now: math.inf
            producers.plane.assign_operators([1] * 3)
        elif tick == move_tick + 1:
            del handovers.advance
        for index in [0, 1] if tick < 36 else [0, 2] if tick >= 40 else [0]:
            producers.send_reading(index, tick)
    assert producers.get_counts() == dict.fromkeys(range(1, 7), 10)


@pytest.mark.parametrize("update_tick", [60, 61, 63])
def test_a_shorter_deadline_does_not_skip_the_report_of_a_part_that_lacks_a_metric(update_tick):
    metrics = ("value", "frequency")
    producers = Producers(metrics=metrics, deadline_ms=4000)
    for tick in producers.iterate_ticks(90):
        if tick == update_tick:
            producers.plane.update_pipeline(make_pipeline(1, 1, metrics=metrics))
        producers.send_reading(int(tick == 55), tick)
        producers.send_reading(0, tick, metric=1)
    assert producers.get_counts().get(5, 10) == 10
    senders = {
        batch.incarnation for batch in producers.plane.list_delivered(Batch) if batch.window == WINDOW + 5 and batch.raw
    }
    assert len(senders) == 2
