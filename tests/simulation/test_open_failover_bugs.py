"""Repairs after stalls of the placers or of a worker. The README lists the expected failures."""

import numpy as np
import pytest

from tests.simulation.runner import run_schedule
from tests.simulation.schedule import Schedule
from tests.simulation.test_evacuation import FLEET, Observation, pause_hosts
from tests.simulation.test_regressions import is_member, run_script


@pytest.mark.parametrize("stall_seconds", [0.2, 0.8])
def test_a_paused_worker_is_removed_within_10_seconds_while_every_placer_keeps_stalling(stall_seconds):
    memberships = []

    def stall_placers(cluster):
        cluster.scheduler.run_for(8)
        for host in cluster.placers:
            host.wake_delay = stall_seconds
        cluster.scheduler.run_for(3)
        pause_hosts(cluster, cluster.workers[:1], 10)
        memberships.append(is_member(cluster, cluster.workers[0].process))
        for host in cluster.placers:
            host.wake_delay = 0.0

    outcome = run_schedule(Schedule(0, placer_count=5), stall_placers)
    assert memberships == [False], "\n".join(line for line in outcome.trace if "window" not in line)


def restart_hosts(cluster):
    for host in (*cluster.placers, *cluster.workers):
        host.wake_delay = 0.0
        if host.process is None:
            cluster.network.start_process(host)


OPEN_R3 = pytest.mark.xfail(reason="R3: a repair needs about ten iterations", raises=AssertionError, strict=True)


@pytest.mark.parametrize("stall_seconds", [0.1, 0.5, pytest.param(2.0, marks=OPEN_R3)])
def test_most_workers_are_removed_within_10_seconds_while_every_placer_keeps_stalling(stall_seconds):
    memberships = []

    def crash_workers(cluster):
        cluster.scheduler.run_for(8)
        for host in cluster.placers:
            host.wake_delay = stall_seconds
        cluster.scheduler.run_for(3)
        processes = [host.process for host in cluster.workers[: len(cluster.workers) // 2 + 1]]
        for process in processes:
            cluster.network.crash_process(process.host, loses_power=True)
        cluster.scheduler.run_for(10)
        memberships.extend(is_member(cluster, process) for process in processes)
        restart_hosts(cluster)

    outcome = run_schedule(Schedule(0, placer_count=5), crash_workers)
    assert set(memberships) == {False} and not outcome.violations


@pytest.mark.parametrize("stall_seconds", [0.2, 0.5])
def test_placers_that_start_and_keep_stalling_remove_only_the_dead_worker_within_10_seconds(stall_seconds):
    def restart_placers(cluster):
        cluster.scheduler.run_for(8)
        process = cluster.workers[0].process
        for host in (*cluster.placers, process.host):
            cluster.network.crash_process(host, loses_power=True)
        cluster.scheduler.run_for(5)
        for host in cluster.placers:
            host.wake_delay = stall_seconds
            cluster.network.start_process(host)
        cluster.scheduler.run_for(10)
        assert not is_member(cluster, process)
        assert all(is_member(cluster, host.process) for host in cluster.workers[1:])
        restart_hosts(cluster)

    run_script(restart_placers)


OPEN_R3_RESTARTS = pytest.mark.xfail(reason="R3: a restart repeats the waits", raises=AssertionError, strict=True)


@pytest.mark.parametrize(
    ("interval", "crash_count"),
    [(1.5, 1), (9.0, 3), pytest.param(1.0, 1, marks=OPEN_R3_RESTARTS), pytest.param(7.0, 3, marks=OPEN_R3_RESTARTS)],
)
def test_workers_are_removed_within_10_seconds_while_a_bare_majority_keeps_restarting(interval, crash_count):
    memberships = []

    def restart_majority(cluster):
        cluster.scheduler.run_for(8)
        processes = [host.process for host in cluster.workers[:crash_count]]  # of four
        for host in (cluster.placers[0], *cluster.workers[:crash_count]):
            cluster.network.crash_process(host, loses_power=True)
        for elapsed in np.arange(0, 10, interval).tolist():
            for host in cluster.placers[1:]:
                cluster.network.crash_process(host, loses_power=False)
                cluster.network.start_process(host)
            cluster.scheduler.run_for(min(interval, 10 - elapsed))
        memberships.extend(is_member(cluster, process) for process in processes)
        restart_hosts(cluster)

    outcome = run_schedule(Schedule(0, placer_count=3), restart_majority)
    if outcome.violations:
        pytest.fail("\n".join(outcome.trace))
    assert set(memberships) == {False}


SHORT_DEADLINE_FLEET = FLEET | {"cluster_sizes": (1,) * 6, "deadline_ms": 500, "quantum": 0.005, "utilization": 0.6}


def find_root_worker(cluster):
    epoch = cluster.monitor.head
    return cluster.network.hosts[epoch.format_worker_name(epoch.operator_slots[0])]


@pytest.mark.parametrize(("stall_seconds", "stall_count"), [(0.0, 1), (0.4, 1), (0.4, 2)])
def test_the_silent_failure_of_one_worker_loses_no_window_with_a_deadline_of_500_ms(stall_seconds, stall_count):
    losses = []

    def stall_then_fail(cluster):
        cluster.scheduler.run_for(7)
        for host in cluster.workers * stall_count:  # because a stall moves the operators
            pause_hosts(cluster, [host], stall_seconds)
            cluster.scheduler.run_for(4)
        observation = Observation(cluster)
        cluster.scheduler.run_for((0.95 - cluster.scheduler.wall_time) % 1)
        pause_hosts(cluster, [find_root_worker(cluster)], 3)
        losses.append(observation.compute_loss())

    outcome = run_schedule(Schedule(0, **SHORT_DEADLINE_FLEET), stall_then_fail)
    if outcome.violations:
        pytest.fail("\n".join(outcome.trace))
    assert losses == [0]
