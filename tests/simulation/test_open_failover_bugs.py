"""Failover bugs that are not fixed. The README lists them."""

import pytest

from tests.simulation.runner import run_schedule
from tests.simulation.schedule import Schedule
from tests.simulation.test_evacuation import pause_hosts
from tests.simulation.test_regressions import is_member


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
