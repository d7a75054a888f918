"""Repairs while every placer keeps stalling. The README lists the expected failures."""

import pytest

from tests.simulation.runner import run_schedule
from tests.simulation.schedule import Schedule
from tests.simulation.test_evacuation import pause_hosts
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
