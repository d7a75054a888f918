"""A covered window has every reading that its sender sent, however the readings were spread over producers."""

import numpy as np
import pytest

from tests.dataplane import WINDOW, DataPlane
from tests.pipelines import make_pipeline


def run_sender(route_reading, window_count, has_watermarks=False, lag_ticks=0, deadline_ms=1000):
    """Send reading `i` of each window, 2**i, to the producers `route_reading(plane, tick)`. Return sums by window."""
    plane = DataPlane(make_pipeline(1, 1, deadline_ms=deadline_ms), worker_count=2, producer_count=3)
    results, producers = plane.add_subscriber().add_subscription("root").results, list(plane.producers)
    plane.assign_operators([0] * 3)
    for step in range(100 * window_count + deadline_ms // 10):
        plane.run_at(step / 100)
        if step % 10 == 5 and (tick := step // 10 - lag_ticks) >= 0:
            sources, timestamp = np.zeros(1, int), WINDOW * 10**9 + tick * 10**8 + 4 * 10**7
            for index in route_reading(plane, tick):
                sealer, values = producers[index].sealer, np.array([2.0 ** (tick % 10)])
                sealer.add_readings(sources, np.array([timestamp]), values, 0, plane.now.wall, True)
                if has_watermarks:
                    sealer.advance_watermark(timestamp + 6 * 10**7, sources, plane.now.wall, True)
    sums = {result.window_start_ms // 1000 - WINDOW: result.metrics["value"].sum for result in results}
    return {window: total for window, total in sums.items() if window < window_count}


@pytest.mark.parametrize(("lag_ticks", "deadline_ms"), [(0, 1000), (4, 1000), (0, 5000), (30, 5000)])
@pytest.mark.parametrize("has_watermarks", [False, True])
@pytest.mark.parametrize("seed", [0, 1, 5])
def test_a_sender_that_moves_at_random_truncates_no_window(seed, has_watermarks, lag_ticks, deadline_ms):
    rng = np.random.default_rng(seed)
    routes = (rng.integers(1, 3, 300) * (rng.random(300) < (0.05, 0.15, 0.5)[seed % 3])).cumsum() % 3
    sums = run_sender(lambda plane, tick: [routes[tick]], 20, has_watermarks, lag_ticks, deadline_ms)
    assert set(sums.values()) == {1023}, sums


@pytest.mark.parametrize("lag_ticks", [0, 4])
@pytest.mark.parametrize("failure_tick", range(30, 42))
def test_the_failure_of_a_redundant_producer_loses_no_window(failure_tick, lag_ticks):
    def route_reading(plane, tick):
        if tick == failure_tick:
            del plane.producers[1]
        return [0, 1] if tick < failure_tick else [0]

    assert run_sender(route_reading, 7, lag_ticks=lag_ticks) == dict.fromkeys(range(1, 7), 1023)


def test_two_of_three_parts_are_not_covered_after_the_leaf_moves():
    def route_reading(plane, tick):
        if tick == 48:
            del plane.producers[2]
            plane.assign_operators([1] * 3)
        return [tick % (3 if tick < 48 else 2)]

    assert run_sender(route_reading, 5) == dict.fromkeys(range(1, 4), 1023)


@pytest.mark.parametrize("has_watermarks", [False, True])
@pytest.mark.parametrize("move_tick", range(30, 44))
def test_the_first_split_window_is_not_truncated_when_its_leaf_moves(move_tick, has_watermarks):
    def route_reading(plane, tick):
        if tick == move_tick:
            plane.assign_operators([1] * 3)
        return [int(33 <= tick < 36)]

    assert run_sender(route_reading, 5, has_watermarks) == dict.fromkeys(range(1, 5), 1023)


def test_a_successor_with_irregular_readings_gets_those_of_its_closed_predecessor():
    def route_reading(plane, tick):
        if tick == 27:
            plane.producers[0].end_input(plane.now)
            del plane.producers[0]
            delayed = WINDOW * 10**9 + np.array([1940, 2040]) * 10**6
            plane.producers[0].sealer.add_readings(np.zeros(2, int), delayed, np.array([512.0, 1]), 0, plane.now.wall)
        return [int(tick >= 27)]

    assert run_sender(route_reading, 4) == dict.fromkeys(range(1, 4), 1023)


@pytest.mark.parametrize("has_watermarks", [False, True])
def test_a_window_is_not_covered_if_its_other_part_is_lost_in_a_crash(has_watermarks):
    def route_reading(plane, tick):
        if tick == 36:
            del plane.producers[1]
        return [int(33 <= tick < 36)]

    assert run_sender(route_reading, 6, has_watermarks) == dict.fromkeys((1, 2, 4, 5), 1023)


@pytest.mark.parametrize("failure_tick", [36, 39, 42, 46])
def test_a_redundant_producer_that_crashes_again_after_its_restart_loses_no_window(failure_tick):
    def route_reading(plane, tick):
        if tick in (25, failure_tick):
            del plane.producers[1]
        return [0, 1] if tick < 25 else [0, 2] if 33 <= tick < failure_tick else [0]

    assert run_sender(route_reading, 6) == dict.fromkeys(range(1, 6), 1023)


@pytest.mark.parametrize("failed_index", [0, 1])
def test_a_crash_in_the_second_split_window_does_not_cover_the_other_part(failed_index):
    def route_reading(plane, tick):
        if tick == 47:
            del plane.producers[failed_index]
        return [0 if tick < 33 else tick % 2 if tick < 47 else 1 - failed_index]

    assert run_sender(route_reading, 7) == dict.fromkeys((1, 2, 3, 5, 6), 1023)


def test_a_sender_that_returns_from_a_crashed_producer_in_the_next_window_does_not_cover_it():
    def route_reading(plane, tick):
        if tick == 47:
            del plane.producers[1]
        return [int(33 <= tick < 47)]

    assert run_sender(route_reading, 7) == dict.fromkeys((1, 2, 5, 6), 1023)


@pytest.mark.xfail(reason="W71: a crashed producer's readings are unknown", raises=AssertionError, strict=True)
def test_a_reading_that_only_a_crashed_redundant_producer_had_uncovers_its_window():
    def route_reading(plane, tick):
        if tick == 36:
            del plane.producers[1]
        return [1] if tick == 34 else [0, 1] if tick < 36 else [0]

    assert run_sender(route_reading, 5).get(3, 1023) == 1023
