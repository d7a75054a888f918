"""Steps of fleet time itself, which follow when most workers' clocks step."""

import pytest

from tests.client.producer.harness import ProducerPair
from tests.pipelines import make_pipeline


@pytest.fixture
def plane():
    plane = ProducerPair(make_pipeline(1, 1))
    plane.crash_producer(plane.producers[1])
    plane.run_until(0.5)
    return plane


def step_clock(plane, step):
    plane.clock_step = step
    plane.run_at(plane.now.monotonic)


def test_a_window_is_not_covered_without_the_early_reading_that_a_step_discarded(plane):
    assert plane.add_readings(0, 0, {3100: 10}).accepted == 1
    step_clock(plane, -3600.0)
    plane.run_until(1.5)
    step_clock(plane, 0.0)
    plane.set_watermark(2)
    plane.add_readings(0, 0, {3500: 20, 6100: 30})
    plane.set_watermark(7)
    assert plane.wait_for_result(3) is None
    assert plane.wait_for_result(6).metrics["value"].sum == 30


def test_a_window_that_expired_during_a_step_stays_closed(plane):
    step_clock(plane, 2.0)
    assert plane.add_readings(0, 0, {400: 10}).late == 1
    step_clock(plane, 0.0)
    plane.add_readings(0, 0, {500: 20, 2500: 30})
    plane.set_watermark(3)
    assert plane.wait_for_result(0) is None
    assert plane.wait_for_result(2).metrics["value"].sum == 30
