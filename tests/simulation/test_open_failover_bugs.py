"""Failover bugs that are not fixed. The README lists them."""

from itertools import product
from unittest import mock

import pytest

from ridethrough.model.epoch import UNASSIGNED
from ridethrough.placer.api.requests import create_drain_request
from ridethrough.placer.planning.allocation import Allocator
from tests.simulation.runner import run_schedule
from tests.simulation.schedule import Schedule
from tests.simulation.test_evacuation import pause_hosts
from tests.simulation.test_operator_state import (
    collect_results,
    find_primary_cluster,
    find_standby_cluster,
    make_schedule,
)
from tests.simulation.test_regressions import is_member


@pytest.mark.xfail(reason="L36: an epoch forgets the replicas of removed workers", raises=AssertionError, strict=True)
def test_a_state_survives_the_isolation_of_the_placer_with_one_worker():
    def isolate_placer(cluster):
        cluster.scheduler.run_for(8)
        holders = find_primary_cluster(cluster), find_standby_cluster(cluster)
        inside = [*cluster.placers, next(host for host in cluster.workers if not host.name.startswith(holders))]
        outside = [host for host in cluster.network.hosts.values() if host not in inside]
        routes = [*product(inside, outside), *product(outside, inside)]
        cluster.network.block_routes(routes)
        cluster.scheduler.run_for(5)
        cluster.network.unblock_routes(routes)

    schedule = make_schedule(placer_count=1, cluster_sizes=(1,) * 6, utilization=0.1)
    [results] = collect_results(schedule, isolate_placer)
    assert not any(result.state.restarted for result in results)


SLOW_DETECTION = pytest.mark.xfail(reason="R3: a probe timeout takes 8 stalled iterations", raises=AssertionError)


@pytest.mark.parametrize("stall_seconds", [0.2, pytest.param(0.8, marks=SLOW_DETECTION)])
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


@pytest.mark.xfail(reason="L46: a shed operator's only copy is never moved", raises=AssertionError, strict=True)
def test_a_shed_state_survives_a_drain_of_its_worker():
    def shed_classifier(allocator, clusters):
        slots = repair_clusters(allocator, clusters)
        slots[-1] = UNASSIGNED
        return slots

    def drain_holder(cluster):
        cluster.scheduler.run_for(8)
        [host] = [host for host in cluster.hosts_by_cluster[find_primary_cluster(cluster)] if host in cluster.workers]
        with mock.patch.object(Allocator, "_repair_clusters", shed_classifier):
            cluster.network.crash_process(host, loses_power=False)
            cluster.scheduler.run_for(3)
            cluster.administrator.submit_request(create_drain_request(find_standby_cluster(cluster)))
            cluster.scheduler.run_for(3)
        cluster.network.start_process(host)

    repair_clusters = Allocator._repair_clusters
    [results] = collect_results(make_schedule(cluster_sizes=(1,) * 6, utilization=0.1), drain_holder)
    assert not any(result.state.restarted for result in results)
