"""Results hold what the senders sent through gateway restarts, and the simulation notices when a safeguard is gone."""

from dataclasses import replace

import pytest

from ridethrough.client.producer.reducer import StreamReducer
from ridethrough.gateway.connectors.http import shard_producer
from ridethrough.gateway.early_readings import EarlyReadingRecord
from ridethrough.gateway.streams import StreamTable
from ridethrough.testbed.history.report import Promise
from tests.simulation.runner import run_schedule
from tests.simulation.schedule import Fault, Schedule, draw_ownership_schedule
from tests.simulation.test_schedules import check_schedule

RESTARTS = tuple(Fault("restart_producer", 0.5 + 1.13 * index, 0.1) for index in range(4))


def run_restarts(producer_mode):
    for seed in range(6):
        yield run_schedule(Schedule(seed, RESTARTS, placer_count=1, deadline_ms=1000, producer_mode=producer_mode))


@pytest.mark.parametrize("producer_mode", ["gateway", "standalone_gateway", "redundant_gateways"])
def test_no_result_lacks_or_repeats_a_reading_that_was_sent(producer_mode):
    for outcome in run_restarts(producer_mode):
        assert not outcome.violations, "\n".join(outcome.trace)
        assert outcome.counts["results"]


@pytest.mark.parametrize("producer_mode", ["balanced_gateways", "three_gateways"])
def test_a_replay_in_steps_keeps_results_exact_under_faults(monkeypatch, producer_mode):
    monkeypatch.setattr(shard_producer, "REPLAY_STEP_READINGS", 4)
    for seed in range(5):
        check_schedule(replace(draw_ownership_schedule(seed), producer_mode=producer_mode))


@pytest.mark.parametrize("safeguard", [(StreamTable, "record_rows"), (EarlyReadingRecord, "record_timestamps")])
def test_a_window_from_before_a_restart_is_reported_as_truncated(monkeypatch, safeguard):
    monkeypatch.setattr(*safeguard, lambda *_: None)
    # The successor of a crashed owner would otherwise require a reading near the window's start.
    monkeypatch.setattr(StreamReducer, "require_replay", lambda *_: None)
    outcomes = run_restarts("standalone_gateway")
    promises = (violation.promise for outcome in outcomes for violation in outcome.violations)
    assert Promise.EXACT_COVERAGE in promises


@pytest.mark.parametrize(
    ("producer_mode", "records_time"), [("gateway", True), ("standalone_gateway", True), ("standalone_gateway", False)]
)
def test_a_restart_after_fleet_time_steps_back_covers_no_earlier_window(monkeypatch, producer_mode, records_time):
    def restart_after_step(cluster):
        cluster.scheduler.run_for(2.1 - cluster.scheduler.time % 0.4)
        cluster.network.crash_process(cluster.producers[0], loses_power=False)
        for host in cluster.workers:
            host.clock_offset = -0.3
        cluster.scheduler.run_for(0.05)
        cluster.network.start_process(cluster.producers[0])

    if not records_time:
        monkeypatch.setattr(EarlyReadingRecord, "record_time", lambda *_: None)
    schedules = (Schedule(seed, placer_count=1, producer_mode=producer_mode) for seed in range(30))
    violations = (item for schedule in schedules for item in run_schedule(schedule, restart_after_step).violations)
    assert not list(violations) if records_time else any(item.promise == Promise.EXACT_COVERAGE for item in violations)
