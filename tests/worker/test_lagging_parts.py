"""A source whose readings reach two producers with different lags."""

import numpy as np
import pytest

from tests.dataplane import WINDOW, DataPlane
from tests.pipelines import make_pipeline

ROUTES = {
    "alternating": lambda tick: [tick % 2],
    "halves": lambda tick: [tick // 5 % 2],
    "thirds": lambda tick: [int(tick % 3 == 1)],
    "redundant_then_alternating": lambda tick: [0, 1] if tick < 33 else [tick % 2],
}


def run_sender(route_reading, lag_ticks, deadline_ms=1000, crash_step=None, stalled_steps=()):
    """Send reading `i` of each window, 2**i, with a lag for producer 1. Return the sums of windows 1 to 6."""
    plane = DataPlane(make_pipeline(1, 1, deadline_ms=deadline_ms), worker_count=2, producer_count=2)
    results, producers = plane.add_subscriber().add_subscription("root").results, list(plane.producers)
    plane.assign_operators([0] * 3)
    queues = [], []
    for step in range(700 + deadline_ms // 10):
        plane.run_at(step / 100)
        if step == crash_step:
            plane.producers.pop()
        for index, tick in enumerate((step // 10, step // 10 - lag_ticks)):
            if step % 10 == 5 and tick >= 0 and index in route_reading(tick):
                queues[index].append(tick)
            if queues[index] and not (index and step in stalled_steps):
                ticks = np.array(queues[index])
                columns = np.zeros(len(ticks), int), WINDOW * 10**9 + ticks * 10**8 + 4 * 10**7, 2.0 ** (ticks % 10)
                producers[index].sealer.add_readings(*columns, 0, plane.now.wall, True)
                queues[index].clear()
    sums = {result.window_start_ms // 1000 - WINDOW: result.metrics["value"].sum for result in results}
    return [sums.get(window) for window in range(1, 7)]


@pytest.mark.parametrize("route", ROUTES)
@pytest.mark.parametrize("lag_ticks", [3, 5, 6])
def test_a_window_includes_the_part_that_lags(route, lag_ticks):
    assert run_sender(ROUTES[route], lag_ticks) == [1023] * 6


@pytest.mark.parametrize("route", ["alternating", "thirds"])
@pytest.mark.parametrize("lag_ticks", [11, 15])
def test_a_window_is_not_covered_if_a_part_lags_beyond_the_deadline(route, lag_ticks):
    assert run_sender(ROUTES[route], lag_ticks) == [None] * 6


def test_a_part_that_lags_beyond_the_deadline_is_noticed_in_a_source_that_was_redundant():
    assert run_sender(ROUTES["redundant_then_alternating"], 15)[5] is None


@pytest.mark.parametrize("route", ["alternating", "redundant_then_alternating"])
def test_a_window_includes_the_part_whose_sender_stalls(route):
    assert run_sender(ROUTES[route], 0, stalled_steps=range(370, 460)) == [1023] * 6


def test_a_split_source_is_not_covered_if_a_part_stalls_beyond_the_deadline():
    assert run_sender(ROUTES["alternating"], 0, stalled_steps=range(370, 505)) == [1023, 1023, None, 1023, 1023, 1023]


def test_a_part_that_stalls_at_the_last_offset_of_its_previous_window_is_not_omitted():
    def route_reading(tick):
        return [int(tick % 10 in (1, 3, 5) or tick == 38)]

    assert run_sender(route_reading, 0, stalled_steps=range(370, 460))[2] == 1023


@pytest.mark.parametrize("crash_step", [None, 130, 230, 430, 468])
@pytest.mark.parametrize(("lag_ticks", "deadline_ms"), [(5, 1000), (15, 1000), (19, 1000), (30, 5000)])
def test_a_redundant_producer_that_lags_loses_no_window(lag_ticks, deadline_ms, crash_step):
    assert run_sender(lambda tick: [0, 1], lag_ticks, deadline_ms, crash_step) == [1023] * 6


@pytest.mark.xfail(reason="W78: no producer has a reading of the other part yet", raises=AssertionError, strict=True)
def test_a_window_includes_a_part_whose_first_reading_arrives_after_the_result():
    assert run_sender(ROUTES["alternating"], 30, 5000)[0] in (None, 1023)


@pytest.mark.parametrize("replay_delay_steps", [1, 10, 30])
def test_a_window_includes_a_part_that_begins_and_ends_while_its_leaf_is_down(replay_delay_steps):
    """The leaf's worker fails at 3.3 s, and is replaced at 4.2 s. Producer 1 gets that epoch later than producer 0."""
    plane = DataPlane(make_pipeline(1, 1), worker_count=2, producer_count=2)
    results, producers = plane.add_subscriber().add_subscription("root").results, list(plane.producers)
    plane.assign_operators([0] * 3)
    for step in range(600):
        plane.run_at(step / 100)
        if step == 330:
            plane.disconnect_worker(0)
        elif step == 420:
            plane.producers.pop()
            plane.assign_operators([1] * 3, incarnations=plane.record.epoch.incarnations * [0, 1])
        elif step == 420 + replay_delay_steps:
            plane.producers.append(producers[1])
            plane.send_epoch(producers[1])
        if step % 10 == 5:
            columns = np.zeros(1, int), np.array([WINDOW * 10**9 + step * 10**7]), np.array([2.0 ** (step // 10 % 10)])
            producers[350 < step < 370].sealer.add_readings(*columns, 0, plane.now.wall, True)
    assert [(result.metrics["value"].sum, result.on_time) for result in results] == [(1023, True)] * 4
