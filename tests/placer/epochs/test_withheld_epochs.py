"""An epoch with new documents reaches no worker before a new generation of the store could adopt it."""

import pytest

from ridethrough.placer.epochs.controller import Controller
from tests.simulation import workload
from tests.simulation.generations import SupervisedCluster, get_number
from tests.simulation.runner import run_schedule
from tests.simulation.schedule import Schedule
from tests.simulation.test_lost_disks import LineageMonitor


async def skip_wait(*_):
    pass


def list_distributed_digests(cluster):
    return {host.process.node.feed.record.digest for host in cluster.placers if host.process}


def list_lineage(cluster):
    epochs, digests = cluster.monitor.epochs, [cluster.list_leaders()[0].process.node.feed.record.digest]
    while digests[-1] in epochs:
        digests.append(epochs[digests[-1]].previous_digest)
    return digests


@pytest.mark.parametrize("is_withheld", [True, False])
@pytest.mark.parametrize("saved_count", [0, 1])
def test_a_distributed_epoch_survives_its_generation_and_one_disk(monkeypatch, is_withheld, saved_count):
    def lose_committer(cluster):
        network, run_for, (leader,) = cluster.network, cluster.scheduler.run_for, cluster.list_leaders()
        run_for(1.0)
        cluster.is_new, cluster.save_probability, number = False, 0.0, cluster.monitor.head.number
        cluster.administrator.deploy_pipeline(workload.build_main_pipeline(cluster.schedule, 1))
        while cluster.monitor.head.number == number:
            run_for(0.001)
        if saved_count:
            cluster.disks[leader] = dict(cluster.generation.values)
        run_for(1.2)  # longer than the interval at which the leader reads the head
        distributed = list_distributed_digests(cluster)
        for host in cluster.placers:  # ends the generation
            network.crash_process(host, False)
        cluster.disks[leader], cluster.save_probability = {}, 1.0
        for host in cluster.placers:
            network.start_process(host)
        run_for(10.0)
        lost_counts.append(len(distributed - set(list_lineage(cluster))))

    if not is_withheld:
        monkeypatch.setattr(Controller, "_wait_for_saved_documents", skip_wait)
    lost_counts = []
    run_schedule(Schedule(1, utilization=0.3), lose_committer, SupervisedCluster, LineageMonitor)
    assert lost_counts == [0 if is_withheld else 1]


def test_a_repair_does_not_wait_for_the_replicas():
    def crash_worker(cluster):
        cluster.scheduler.run_for(1.0)
        cluster.is_new, cluster.save_probability = False, 0.0
        cluster.network.crash_process(cluster.workers[0], False)
        cluster.scheduler.run_for(1.0)
        saved_number = max(map(get_number, cluster.disks.values()))
        results.extend(host.process.node.feed.number > saved_number for host in cluster.placers)
        cluster.save_probability = 1.0

    results = []
    run_schedule(Schedule(1, utilization=0.3), crash_worker, SupervisedCluster, LineageMonitor)
    assert results == [True] * 3
