"""Each test breaks one rule of the standby epoch in the production code, and expects the checks to report it."""

import numpy as np

from ridethrough.model.epoch import UNASSIGNED, InstanceGraph, Instances, record
from ridethrough.placer.planning import history
from ridethrough.placer.planning.standby_epoch import StandbyEpochPlanner
from ridethrough.testbed.history import observation, records
from ridethrough.testbed.history.checker import check_history
from ridethrough.testbed.history.report import Promise
from tests.simulation import runner
from tests.simulation.faults import FaultInjector
from tests.simulation.monitor import CORE_ERROR
from tests.simulation.runner import run_schedule
from tests.simulation.schedule import Fault, Schedule
from tests.simulation.scheduler import START_WALL_TIME
from tests.simulation.test_safeguards import has_violation

SCHEDULE = Schedule(0, cluster_sizes=(1,) * 6, utilization=0.5, standby_epoch="always")


def check_subscriber_during_pause(worker_index):
    """Return the history checker's violations, from the subscriber's viewpoint, of a pause that no placer repairs."""

    def pause_worker(cluster):
        cluster.wait_for_claims()
        assert cluster.monitor.head.secondary_slots is not None
        hosts = [*cluster.placers, cluster.workers[worker_index]]
        FaultInjector(cluster).schedule_fault(Fault("pause_hosts", 0.5, 3.5, hosts))
        cluster.scheduler.run_for(4.5)
        items = cluster.monitor.history
        observer = next(item.observer for item in items if isinstance(item, records.ResultReceived))
        start = records.RecordingStarted(observer, START_WALL_TIME, cluster.schedule.placer_count)
        reports.append(check_history([observation.describe_inventory(cluster.inventory), start, *items]))

    reports = []
    outcome = run_schedule(SCHEDULE, pause_worker)
    return reports[0], outcome


def test_an_epoch_that_reads_the_other_epochs_partials_is_reported(monkeypatch):
    def exchange_inputs(graph, slots, offset):
        if isinstance(graph, InstanceGraph):
            inputs, slots = np.unique(graph.original.input_operators), slots.copy()
            copies = graph.secondary_instances[inputs]
            slots[inputs], slots[copies] = slots[copies], slots[inputs]
        return Instances(graph, slots, offset)

    monkeypatch.setattr(record, "Instances", exchange_inputs)
    for worker_index in range(len(SCHEDULE.cluster_sizes)):
        report, outcome = check_subscriber_during_pause(worker_index)
        assert has_violation(outcome, Promise.EXACTLY_ONCE, "which assigns it to slot")
        if has_violation(report, Promise.FAILOVER, "have no path of running operators"):
            break
    else:
        raise AssertionError("the history checker accepted every result")
    monkeypatch.undo()
    report, outcome = check_subscriber_during_pause(worker_index)
    assert report.violations == outcome.violations == []


def test_copies_that_overcommit_a_cluster_are_reported_by_each_check(monkeypatch):
    def assign_to_one_worker(planner, slots, *_):
        is_aggregate = planner._specification.is_aggregate
        return slots, np.where(is_aggregate, slots.max(), UNASSIGNED) if len(slots) else None

    assert not run_schedule(SCHEDULE).violations
    monkeypatch.setattr(runner, "RECOVERY_TIMEOUT", 2.0)  # neither run recovers
    monkeypatch.setattr(StandbyEpochPlanner, "assign_copies", assign_to_one_worker)
    outcome = run_schedule(SCHEDULE)
    assert has_violation(outcome, CORE_ERROR, "is invalid") and not has_violation(outcome, Promise.CAPACITY, "")
    monkeypatch.setattr(history, "verify_epoch", lambda record, specification: None)
    outcome = run_schedule(SCHEDULE)
    assert has_violation(outcome, CORE_ERROR, "refused the operators")  # the workers' own check
    assert has_violation(outcome, Promise.CAPACITY, "assigns demand")
