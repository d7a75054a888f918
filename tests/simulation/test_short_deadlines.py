"""Deadlines from 100 ms, with round trips up to 75 ms and with CPU costs."""

import pytest

from tests.simulation.link_faults import measure_lost_coverage
from tests.simulation.schedule import Schedule, draw_fast_schedule, draw_overlapping_schedule
from tests.simulation.test_schedules import check_schedule

WARMUP_SECONDS = 1.5  # for the claims, and for the first measured round trips


def make_schedule(window_ms, deadline_ms, round_trip):
    fields = {"latency": round_trip / 2, "quantum": 0.0005, "event_cost": 1e-4, "subscriber_count": 2}
    return Schedule(0, window_ms=window_ms, deadline_ms=deadline_ms, producer_mode="split", **fields)


def test_random_schedules_violate_no_promise():
    for seed in range(12):
        check_schedule(draw_fast_schedule(seed))


def test_overlapping_events_violate_no_promise_with_a_standby_epoch():
    assert sum(check_schedule(draw_overlapping_schedule(seed)).counts["standby_results"] for seed in range(5))


@pytest.mark.parametrize("timing", [(20, 100, 0.02), (100, 250, 0.04), (100, 400, 0.075)])
def test_no_window_is_lost_without_a_fault(timing):
    def measure_loss(cluster):
        cluster.scheduler.run_for(WARMUP_SECONDS)
        assert measure_lost_coverage(cluster, 2.0) == 0

    check_schedule(make_schedule(*timing), measure_loss)


@pytest.mark.parametrize("event_cost", [0.005, 0.02])
def test_coverage_is_complete_two_windows_after_an_overload_of_all_workers(event_cost):
    def overload_workers(cluster):
        cluster.scheduler.run_for(WARMUP_SECONDS)
        for host in cluster.workers:
            host.process.event_cost = event_cost
        assert measure_lost_coverage(cluster, 2.0) > 0
        for host in cluster.workers:
            host.process.event_cost = cluster.schedule.event_cost
        end_time = max(host.process.busy_time for host in cluster.workers)  # a running batch keeps its cost
        cluster.scheduler.run_for(max(end_time - cluster.scheduler.time, 0) + 2 * cluster.schedule.window_ms / 1000)
        assert measure_lost_coverage(cluster, 2.0) == 0

    check_schedule(make_schedule(100, 250, 0.02), overload_workers)
