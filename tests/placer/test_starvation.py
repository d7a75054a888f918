"""A placer's behavior when it is short of CPU time. See journal/cpu-starvation.md."""

import asyncio
import itertools
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from ridethrough.placer.config import PlacerSettings
from ridethrough.placer.detection.clock import ObserverClock
from ridethrough.placer.epochs.controller import MAX_PREPARATION_BACKOFF, Controller
from ridethrough.transport.node import Instant
from tests.epochs import make_state


@pytest.mark.parametrize(("heartbeats_per_tick", "is_slow"), [(4, True), (2, False)])
def test_a_placer_with_late_ticks_is_slow_only_if_a_peer_is_responsive(heartbeats_per_tick, is_slow):
    clock = ObserverClock()
    for tick in range(20):
        for peer_index in [1, 2] * heartbeats_per_tick:
            clock.record_heartbeat(peer_index)
        clock.start_tick(Instant(0.1 * tick, 0))
    assert clock.is_slow == is_slow


@pytest.mark.parametrize(("gap", "expected_seconds"), [(0.0125, 0.0), (0.2, 0.18), (60.0, 0.48)])
def test_a_pause_counts_for_at_most_half_a_second_of_a_wait_for_workers(gap, expected_seconds):
    clock = ObserverClock()
    clock.start_tick(Instant(0, 0))
    assert clock.stall_seconds == 0
    clock.start_tick(Instant(gap, 0))
    assert clock.stall_seconds == pytest.approx(expected_seconds)


@pytest.mark.parametrize(("elapsed_seconds", "expected_backoff"), [(1 / 64, 1 / 32), (1, MAX_PREPARATION_BACKOFF)])
async def test_preparing_repairs_backs_off_while_it_waits_for_the_cpu(elapsed_seconds, expected_backoff):
    times = itertools.count(0, elapsed_seconds)
    runtime = SimpleNamespace(compute=asyncio.to_thread, sleep=AsyncMock(), read_clock=lambda: Instant(next(times), 0))
    controller = Controller(None, runtime, PlacerSettings(), on_state=None, evidence=None, configured_placers=None)
    controller.state = make_state()
    await controller.prepare_repairs(controller.state)
    assert {call.args for call in runtime.sleep.await_args_list} == {(expected_backoff,)}
    assert controller.state.prepared_repairs
