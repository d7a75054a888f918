"""A placer's behavior when it is short of CPU time. See journal/cpu-starvation.md."""

import itertools
from types import SimpleNamespace

import pytest

from ridethrough.placer.clock import ObserverClock
from ridethrough.placer.state import MAX_PREPARATION_BACKOFF
from ridethrough.transport.node import Instant
from tests.epochs import make_state


@pytest.mark.parametrize(("heartbeats_per_tick", "is_slow"), [(4, True), (2, False)])
def test_a_placer_with_late_ticks_is_slow_only_if_a_peer_is_punctual(heartbeats_per_tick, is_slow):
    clock = ObserverClock()
    for tick in range(20):
        for peer_index in [1, 2] * heartbeats_per_tick:
            clock.record_heartbeat(peer_index)
        clock.start_tick(Instant(0.1 * tick, 0))
    assert clock.is_slow == is_slow


@pytest.mark.parametrize(("elapsed_seconds", "expected_backoff"), [(0.015, 0), (0.2, MAX_PREPARATION_BACKOFF)])
def test_preparing_repairs_backs_off_only_if_it_waits_for_the_cpu(monkeypatch, elapsed_seconds, expected_backoff):
    state, backoffs = make_state(), []
    monotonic, thread_time = (itertools.count(0, step).__next__ for step in (elapsed_seconds, 0.01))
    clock = SimpleNamespace(monotonic=monotonic, thread_time=thread_time, sleep=backoffs.append)
    monkeypatch.setattr("ridethrough.placer.state.time", clock)
    state.prepare_repairs(lambda: True)
    assert set(backoffs) == {expected_backoff}
    assert state.prepared_repairs
