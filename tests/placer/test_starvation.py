"""A placer's behavior when it is short of CPU time. See journal/cpu-starvation.md."""

import asyncio
import itertools
from types import SimpleNamespace

import pytest

from ridethrough.placer.clock import ObserverClock
from ridethrough.placer.config import PlacerSettings
from ridethrough.placer.controller import Controller
from ridethrough.placer.membership import MembershipChange
from ridethrough.placer.requests import create_drain_request
from ridethrough.placer.state import MAX_PREPARATION_BACKOFF
from ridethrough.store.sqlite import SqliteStore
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


@pytest.mark.parametrize(
    ("is_starved", "phase", "expected_delays"),
    [(True, 0.9, [0.35]), (True, 0.1, [0.15]), (True, 0.3, []), (False, 0.9, [])],
)
async def test_only_a_planned_change_on_a_starved_fleet_avoids_the_window_end(
    tmp_path, is_starved, phase, expected_delays
):
    state, delays = make_state(), []

    async def record_delay(seconds):
        delays.append(seconds)

    runtime = SimpleNamespace(
        compute=asyncio.to_thread, sleep=record_delay, read_clock=lambda: Instant(0, 1000 + phase)
    )
    store = SqliteStore(tmp_path / "store.sqlite")
    try:
        controller = Controller(store, runtime, PlacerSettings(), lambda _: None)
        controller.state, controller.has_heard_workers, controller.is_fleet_starved = state, True, is_starved
        await controller.apply_membership(MembershipChange(failed=[1]))
        await controller.apply_request(create_drain_request(f"worker:{state.epoch.cluster_names[-1]}/0"))
    finally:
        await store.close()
    assert controller.state.epoch.number == state.epoch.number + 2
    assert delays == pytest.approx(expected_delays)
