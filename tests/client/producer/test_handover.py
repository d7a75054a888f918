"""A covered window has every reading that a sender's previous producer accepted."""

import numpy as np
import pytest

from tests.dataplane import WINDOW, DataPlane
from tests.pipelines import make_pipeline


class Handover:
    """Two producers of source 0. With `source_count` 2, a silent source delays each result until its deadline."""

    def __init__(self, source_count=1, deadline_ms=1000, allowed_lateness_ms=100):
        pipeline = make_pipeline(1, source_count, deadline_ms=deadline_ms)
        self.plane = DataPlane(pipeline, worker_count=2, producer_count=0)
        self.results = self.plane.add_subscriber().add_subscription("root").results
        self.producers = [self.plane.add_producer(allowed_lateness_ms) for _ in range(2)]
        self.plane.assign_operators([0] * 3)
        self.accepted_counts = {}

    def run_until(self, time_ms):
        while (offset_ms := round((self.plane.now.wall - WINDOW) * 1000)) < time_ms:
            self.plane.run_at(min(offset_ms + 10, time_ms) / 1000)

    def send_watermarks(self):
        for producer in self.producers:
            producer.sealer.advance_watermark(WINDOW * 10**9, np.zeros(1, int), WINDOW, is_forwarded=True)

    def send_reading(self, producer_index, timestamp_ms):
        columns = np.zeros(1, int), np.array([WINDOW * 10**9 + timestamp_ms * 10**6]), np.ones(1)
        report = self.producers[producer_index].sealer.add_readings(*columns, 0, self.plane.now.wall)
        window = timestamp_ms // 1000
        self.accepted_counts[window] = self.accepted_counts.get(window, 0) + report.accepted
        return report

    def send_schedule(self, schedule):
        """`schedule` has (arrival_ms, producer_index, timestamp_ms). Return the reports by timestamp."""
        reports = {}
        for arrival_ms, producer_index, timestamp_ms in sorted(schedule):
            self.run_until(arrival_ms)
            reports[timestamp_ms] = self.send_reading(producer_index, timestamp_ms)
        return reports

    def get_covered_count(self, window):
        results = (result for result in self.results if result.window_start_ms == (WINDOW + window) * 1000)
        return next((result.metrics["value"].count for result in results), None)


@pytest.mark.parametrize("open_window_count", [2, 3, 5])
def test_a_successor_gets_the_readings_of_every_window_that_was_open_at_closing(open_window_count):
    handover = Handover(deadline_ms=10_000, allowed_lateness_ms=1000 * open_window_count - 1500)
    close_ms = 1000 * open_window_count + 1200
    delayed = [1950, *range(2050, close_ms - 200, 1000)]
    handover.send_schedule((time, 0, time) for time in range(50, close_ms, 100) if time not in delayed)
    handover.producers[0].end_input(handover.plane.now)
    handover.run_until(close_ms)
    del handover.plane.producers[0]
    handover.send_schedule((max(time, close_ms), 1, time) for time in [*delayed, *range(close_ms + 50, 19_000, 100)])
    windows = range(2, open_window_count + 3)
    assert [handover.get_covered_count(window) for window in windows] == [10] * len(windows)


def send_with_delayed_reading(handover, select_producer, delayed_ms, arrival_ms):
    """Send 10 readings per window. The one at `delayed_ms` reaches producer 0 at `arrival_ms`; return its report."""
    handover.send_watermarks()
    schedule = [(time, select_producer(time), time) for time in range(50, 7000, 100) if time != delayed_ms]
    return handover.send_schedule([*schedule, (arrival_ms, 0, delayed_ms)])[delayed_ms]


@pytest.mark.parametrize("source_count", [1, 2])
@pytest.mark.parametrize("arrival_ms", [4200, 4500, 4680, 4760, 4850, 4950])
def test_a_delayed_reading_after_a_move_is_in_the_result_or_late(arrival_ms, source_count):
    handover = Handover(source_count)
    report = send_with_delayed_reading(handover, lambda time: int(time > 3850), 3850, arrival_ms)
    assert handover.get_covered_count(3) == handover.accepted_counts[3]
    assert (report.accepted, report.late) == ((1, 0) if arrival_ms < 4700 else (0, 1))


def test_a_retry_of_a_reading_in_a_final_copy_is_a_duplicate():
    handover = Handover()
    schedule = [(time, int(time > 3850), time) for time in range(50, 4800, 100)]
    handover.send_watermarks()
    assert handover.send_schedule([*schedule, (4800, 0, 3850)])[3850].duplicate == 1


@pytest.mark.parametrize("arrival_ms", [4200, 4450, 4600, 4800])
def test_a_pending_result_does_not_omit_a_reading_that_is_its_producer_s_only_one(arrival_ms):
    handover = Handover(source_count=2)
    assert send_with_delayed_reading(handover, lambda time: 1, 3950, arrival_ms).accepted == 1
    assert handover.get_covered_count(3) in ((10,) if arrival_ms < 4700 else (10, None))


@pytest.mark.parametrize("stall_end_ms", [4750, 4850])
def test_the_stalled_part_of_a_split_source_is_accepted_and_covered(stall_end_ms):
    handover = Handover()
    handover.send_watermarks()
    handover.send_schedule(
        (stall_end_ms if index % 2 and 3700 < time < stall_end_ms else time, index % 2, time)
        for index, time in enumerate(range(50, 7000, 100))
    )
    assert handover.get_covered_count(3) == 10


def close_with_leading_reading(lead_ms, move_ms, successor_start_ms=2550):
    """Producer 0 accepts a reading at 2460 + `lead_ms` and closes at 2450. Return that window's covered count."""
    handover = Handover()
    handover.send_watermarks()
    handover.send_schedule([*((time, 0, time) for time in range(50, 2500, 100)), (2450, 0, 2460 + lead_ms)])
    handover.producers[0].end_input(handover.plane.now)
    handover.run_until(2500)
    del handover.plane.producers[0]
    times = range(successor_start_ms, 10_000, 100)
    handover.send_schedule((time, 1, time) for time in times if time < (move_ms or 0))
    if move_ms:
        handover.run_until(move_ms)
        handover.plane.assign_operators([1] * 3)
    handover.send_schedule((time, 1, time) for time in times if time >= (move_ms or 0))
    window = (2460 + lead_ms) // 1000
    assert handover.get_covered_count(window + 1) == 10
    return handover.get_covered_count(window)


@pytest.mark.parametrize("lead_ms", [1500, 2500, 4900])
def test_a_successor_gets_a_closed_producer_s_leading_reading(lead_ms):
    assert close_with_leading_reading(lead_ms, move_ms=None) == 11


@pytest.mark.parametrize("move_ms", [2700, 3000, 3600])
@pytest.mark.parametrize("lead_ms", [1500, 2500, 4900])
def test_a_closed_producer_s_leading_reading_is_not_omitted_after_its_leaf_moves(lead_ms, move_ms):
    assert close_with_leading_reading(lead_ms, move_ms) in (None, 11)


def test_a_closed_producer_s_leading_reading_is_not_omitted_if_its_leaf_moves_before_a_successor_starts():
    assert close_with_leading_reading(4000, move_ms=2700, successor_start_ms=3050) in (None, 11)


def count_omitted_readings(select_producers, close_ticks, lead_tick, move_tick):
    """Send a reading in each tick of 50 ms; tick 0 begins window 4. Producer 0 gets one of window 5 at `lead_tick`."""
    handover, accepted_times = Handover(), set()
    handover.producers.append(handover.plane.add_producer(100))
    handover.plane.assign_operators([0] * 3)
    handover.send_watermarks()
    for tick in range(-80, 100):
        handover.run_until(time_ms := 4000 + tick * 50)
        if tick == move_tick:
            handover.plane.assign_operators([1] * 3)
        for index, close_tick in enumerate(close_ticks):
            if tick == close_tick:
                handover.producers[index].end_input(handover.plane.now)
            elif tick == close_tick + 1:
                handover.plane.producers.remove(handover.producers[index])
        readings = [(index, time_ms) for index in select_producers(tick)] + [(0, 5275)] * (tick == lead_tick)
        accepted_times.update(time for index, time in readings if handover.send_reading(index, time).accepted)
    counts = {window: handover.get_covered_count(window) for window in (4, 5)}
    return sum(
        sum(time // 1000 == window for time in accepted_times) - count
        for window, count in counts.items()
        if count is not None
    )


@pytest.mark.parametrize("move_tick", [None, 24])
def test_a_closed_redundant_producer_s_reading_is_not_omitted(move_tick):
    def select_producers(tick):
        return [0] if tick == 2 else [0, 1] if tick < 6 else [1]

    assert count_omitted_readings(select_producers, [6], None, move_tick) == 0


@pytest.mark.parametrize("move_tick", [None, -9])
def test_a_leading_reading_is_not_omitted_if_the_successor_closes_too(move_tick):
    assert count_omitted_readings(lambda tick: [(tick >= -14) + (tick >= -4)], [-14, -4], -15, move_tick) == 0
