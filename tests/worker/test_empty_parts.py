"""A producer that seals a split source's window without a reading has delivered its part."""

import pytest

from tests.dataplane import WINDOW, DataPlane
from tests.pipelines import make_pipeline


def run_sender(select_producer, on_tick=lambda plane, tick: None, watermark_lag_ticks=0):
    """Send 10 readings per window, and each window's watermark to all producers. Return the covered counts."""
    plane = DataPlane(make_pipeline(1, 1), worker_count=2, producer_count=3)
    results, producers = plane.add_subscriber().add_subscription("root").results, list(plane.producers)
    plane.assign_operators([0] * 3)
    for tick in range(70):
        for step in range(10 * tick - 9, 10 * tick + 1) if tick else (0,):
            plane.run_at(step / 100)
        on_tick(plane, tick)
        for index, producer in enumerate(plane.producers):
            if tick % 10 == (watermark_lag_ticks if producer is producers[0] and tick > 9 else 0):
                plane.set_watermark(tick // 10, producer_index=index)
        if (producer := producers[select_producer(tick)]) in plane.producers:
            plane.send_readings([0], [1], producer_index=plane.producers.index(producer))
    counts = {result.window_start_ms // 1000 - WINDOW: result.metrics["value"].count for result in results}
    return [counts.get(window) for window in range(6)]


@pytest.mark.parametrize("watermark_lag_ticks", [0, 5])
@pytest.mark.parametrize("move_ticks", [(16,), (16, 34), (13, 17)])
def test_a_sender_that_leaves_a_producer_with_watermarks_loses_no_window(move_ticks, watermark_lag_ticks):
    def select_producer(tick):
        return sum(tick >= move_tick for move_tick in move_ticks)

    assert run_sender(select_producer, watermark_lag_ticks=watermark_lag_ticks) == [10] * 6


def test_a_window_with_a_gap_is_no_empty_part():
    def declare_gap(plane, tick):
        if tick == 35:
            plane.producers[0].sealer.declare_gap(int(plane.now.wall * 1e9), [0], plane.now.wall)

    assert run_sender(lambda tick: int(tick >= 16), declare_gap) == [10, 10, 10, None, 10, 10]


def test_an_empty_part_does_not_stand_for_a_crashed_one():
    def crash_producer(plane, tick):
        if tick == 36:
            del plane.producers[2]

    counts = run_sender(lambda tick: 0 if tick < 16 else 1 if tick < 20 else 1 + tick % 2, crash_producer)
    assert counts == [10, 10, 10, None, None, None]
