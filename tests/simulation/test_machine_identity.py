"""Retiring a machine renames no other machine and moves no drain."""

import pytest
from msgspec.structs import replace

from ridethrough.placer.api import requests
from tests.simulation.test_regressions import is_member, run_script

FLEET = {"cluster_sizes": (5, 1, 1), "placer_count": 1, "utilization": 0.3}


def set_machine_count(cluster, count):
    first, *others = cluster.inventory.clusters
    cluster.administrator.apply_inventory(
        replace(cluster.inventory, clusters=(replace(first, machines=count), *others))
    )
    cluster.scheduler.run_for(2.0)


def stop_worker(cluster, host):
    cluster.network.crash_process(host, loses_power=False)
    cluster.scheduler.run_for(2.0)


def describe_machines(cluster):
    """Return whether each member of the first cluster is schedulable, by name."""
    epoch, states = cluster.monitor.head, {}
    for host in cluster.workers[:5]:
        if host.process and (slot := epoch.find_slot(host.process.identity.incarnation)) is not None:
            assert epoch.format_worker_name(slot) == host.name
            states[host.name] = epoch.schedulable.item(slot)
    return states


@pytest.mark.parametrize("is_stopped_first", [True, False])
@pytest.mark.parametrize("drained_index", [3, 4])
def test_a_retired_machine_leaves_a_gap(is_stopped_first, drained_index):
    def retire_third_machine(cluster):
        cluster.administrator.submit_request(requests.create_drain_request(f"worker:c0/{drained_index}"))
        cluster.scheduler.run_for(1.0)
        if is_stopped_first:
            stop_worker(cluster, cluster.workers[2])
        set_machine_count(cluster, 4)
        if not is_stopped_first:
            stop_worker(cluster, cluster.workers[2])
        assert describe_machines(cluster) == {f"c0/{index}": index != drained_index for index in (0, 1, 3, 4)}
        assert cluster.monitor.head.capacities[0] == cluster.inventory.clusters[0].units * 3 // 4

        cluster.network.start_process(cluster.workers[2])
        cluster.scheduler.run_for(3.0)
        assert not is_member(cluster, cluster.workers[2].process)
        set_machine_count(cluster, 5)
        assert describe_machines(cluster) == {f"c0/{index}": index != drained_index for index in range(5)}

    run_script(retire_third_machine, **FLEET)


def test_a_machine_that_is_down_during_a_retirement_returns_under_its_name():
    def retire_during_outage(cluster):
        stop_worker(cluster, cluster.workers[1])
        stop_worker(cluster, cluster.workers[3])
        set_machine_count(cluster, 4)
        cluster.network.start_process(cluster.workers[3])
        cluster.scheduler.run_for(2.0)
        assert list(describe_machines(cluster)) == ["c0/0", "c0/2", "c0/3", "c0/4"]
        cluster.network.start_process(cluster.workers[1])

    run_script(retire_during_outage, **FLEET)
