"""No eviction moves an overload, and machines that stall delay no failover of a domain."""

import pytest

from ridethrough.model.epoch import CauseKind
from tests.simulation.test_evacuation import (
    FLEET,
    Observation,
    list_evacuated,
    list_withheld,
    list_workers,
    pause_hosts,
    restore_speed,
    slow_down,
)
from tests.simulation.test_open_failover_bugs import find_root_worker
from tests.simulation.test_regressions import is_member, run_script

OVERLOAD_REASON = "an evacuation is withheld: its own operators overload the slow group, and would overload the next"


@pytest.mark.parametrize(("cpu_cores", "expected_targets"), [(0.9, []), (0.1, ["c0"])])
def test_a_slow_cluster_is_evicted_only_if_its_workers_are_not_busy(cpu_cores, expected_targets):
    def slow_cluster(cluster):
        hosts = list_workers(cluster, "c0")
        for host in hosts:
            host.process.node.control.cpu_meter.read_cpu_seconds = lambda: cpu_cores * cluster.scheduler.time
        observation = Observation(cluster)
        slow_down(cluster, hosts, 0.3)
        cluster.scheduler.run_for(5.0)
        assert list_evacuated(cluster) == expected_targets
        if not expected_targets:
            pause_hosts(cluster, hosts, 1.2)
            cluster.scheduler.run_for(3.0)
            assert not observation.count_epochs() and list_withheld(cluster) == [OVERLOAD_REASON]
        restore_speed(cluster)

    run_script(slow_cluster, **FLEET)


def test_lateness_that_follows_the_root_causes_one_eviction():
    def slow_root(cluster):
        observation = Observation(cluster)
        for step in range(250):
            restore_speed(cluster)
            find_root_worker(cluster).wake_delay = min(step / 100, 0.25)
            cluster.scheduler.run_for(0.1)
        assert observation.list_causes().count(CauseKind.EVACUATION) == 1
        assert CauseKind.FAILURE not in observation.list_causes() and list_withheld(cluster) == [OVERLOAD_REASON]
        restore_speed(cluster)

    run_script(slow_root, **FLEET | {"rebalance_delay": 600.0})


def test_a_large_domain_fails_promptly_while_machines_inside_and_outside_it_stall():
    def pause_domain(cluster):
        observation, generator = Observation(cluster), cluster.scheduler.random
        for _ in range(12):
            pause_hosts(cluster, [generator.choice(cluster.workers)], 0.3)
            cluster.scheduler.run_for(0.2)
        assert not observation.count_epochs()
        hosts, outsider = cluster.workers[::3], cluster.workers[1]
        pause_hosts(cluster, [*hosts, outsider], 0.3)
        assert [host for host in cluster.workers if not is_member(cluster, host.process)] == hosts

    fields = {"cluster_sizes": (1,) * 30, "window_ms": 100, "deadline_ms": 250, "quantum": 0.005}
    run_script(pause_domain, **FLEET | fields | {"rebalance_delay": 600.0})
