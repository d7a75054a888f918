"""Steps of fleet time itself, which follow when most workers' clocks step."""

import pytest

from ridethrough.model.pipeline import Source
from tests.client.producer.harness import ProducerPair
from tests.pipelines import make_pipeline


@pytest.fixture
def plane():
    plane = ProducerPair(make_pipeline(1, 1))
    del plane.producers[1]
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


def test_after_a_long_step_forward_the_clock_seals_held_values_only_once_a_reading_is_accepted():
    plane = ProducerPair(make_pipeline(1, 1, sources=(Source("sub-0", hold_ms=3_600_000),)))
    del plane.producers[1]
    step_clock(plane, 120.0)
    assert plane.add_readings(0, 0, {100: 10}).late == 1
    plane.run_until(3.0)
    assert not plane.results
    assert plane.add_readings(0, 0, {123_000: 20}).accepted == 1
    plane.run_until(6.0)
    assert plane.results[-1].metrics["value"].total == 20
