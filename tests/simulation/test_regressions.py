"""Scripted schedules for the defects in journal/simulation.md."""

import asyncio
import json
from collections import Counter
from itertools import permutations, product
from unittest import mock

import pytest
from msgspec.structs import replace

from ridethrough.model.errors import RidethroughError
from ridethrough.placer.api.routes import AdminApi
from ridethrough.placer.epochs.log import RETAINED_EPOCH_COUNT, EpochLog
from ridethrough.placer.server import AsyncioRuntime
from ridethrough.testbed.history.epochs import COMMIT_TIMEOUT
from ridethrough.testbed.history.records import ResultReceived
from tests.epochs import RecordingLink
from tests.simulation import workload
from tests.simulation.runner import run_schedule
from tests.simulation.schedule import Schedule


def run_script(script, seed=0, **fields):
    outcome = run_schedule(Schedule(seed, **fields), script)
    assert not outcome.violations, "\n".join(outcome.trace)


def is_member(cluster, process):
    return cluster.monitor.head.find_slot(process.identity.incarnation) is not None


def test_store_drops_old_epochs_and_pipeline_versions():
    def update_repeatedly(cluster):
        pipeline = workload.build_main_pipeline(cluster.schedule, 0)
        for weight in range(2, 62):
            follower = next(host for host in cluster.placers if host not in cluster.list_leaders())
            cluster.administrator.deploy_pipeline(replace(pipeline, weight=float(weight)), follower)
            cluster.scheduler.run_for(0.5)
        assert cluster.monitor.head.number > 60
        epochs = {key.split("/")[1] for key in cluster.store.values if key.startswith("epochs/")}
        assert len(epochs) <= 2 * RETAINED_EPOCH_COUNT
        assert sum(key.startswith("blobs/") for key in cluster.store.values) <= 20

    run_script(update_repeatedly, window_ms=2000)


@pytest.mark.parametrize("cause", ["deploy", "join"])
def test_restored_placers_reuse_no_epoch_number(cause):
    def restore_backup(cluster):
        network, scheduler, worker = cluster.network, cluster.scheduler, cluster.workers[0]
        network.crash_process(worker, loses_power=False)
        scheduler.run_for(0.5)
        backup = dict(cluster.store.values)
        cluster.administrator.deploy_pipeline(workload.build_main_pipeline(cluster.schedule, 1))
        scheduler.run_for(0.5)
        for host in cluster.placers:
            network.crash_process(host, loses_power=False)
        scheduler.run_for(2.5)  # the other workers' reconnection backoff reaches its maximum
        cluster.store.values, cluster.monitor.is_restored = backup, True
        for host in cluster.placers:
            network.start_process(host)
        if cause == "deploy":
            cluster.administrator.deploy_pipeline(workload.build_main_pipeline(cluster.schedule, 2))
        network.start_process(worker)

    run_script(restore_backup)


@pytest.mark.parametrize("placer_count", [1, 5])
def test_a_restarted_worker_does_not_convince_restored_placers_of_their_epoch(placer_count):
    def restore_backup(cluster):
        network, scheduler, (worker, *others) = cluster.network, cluster.scheduler, cluster.workers
        backup = dict(cluster.store.values)
        cluster.administrator.deploy_pipeline(workload.build_main_pipeline(cluster.schedule, 1))
        scheduler.run_for(0.5)
        for host in (*cluster.placers, worker):
            network.crash_process(host, loses_power=False)
        cluster.store.values, cluster.monitor.is_restored = backup, True
        routes = [*product(cluster.placers, others), *product(others, cluster.placers)]
        network.block_routes(routes)
        for host in cluster.placers:
            network.start_process(host)
        scheduler.run_for(9.0)
        network.start_process(worker)
        scheduler.run_for(0.2)
        network.unblock_routes(routes)
        scheduler.run_for(5.0)

    run_script(restore_backup, placer_count=placer_count)


def fetch_status_epoch(core):
    """Return the epoch with which the handler of `GET /v1/status` answers, or None if it refuses."""
    api = AdminApi(
        core,
        store=None,
        runtime=AsyncioRuntime(thread_count=1),
        applier=None,
        what_if=None,
        compiler=None,
        find_first_expiry=lambda: None,
    )
    try:
        with mock.patch.object(core.controller, "load_head"):  # the simulated store cannot run under asyncio
            return json.loads(asyncio.run(api._get_status(mock.Mock(query={}))).body)["epoch"]
    except RidethroughError:
        return None


def test_restored_placers_answer_no_status_with_the_backups_epoch():
    def restore_backup(cluster):
        cluster.wait_for_claims()
        backup = dict(cluster.store.values)
        cluster.administrator.deploy_pipeline(workload.build_main_pipeline(cluster.schedule, 1))
        cluster.scheduler.run_for(1.0)
        number, loaded, answered = cluster.monitor.head.number, set(), set()
        for host in cluster.placers:
            cluster.network.crash_process(host, loses_power=False)
        cluster.scheduler.run_for(2.5)
        cluster.store.values, cluster.monitor.is_restored = backup, True
        for host in cluster.placers:
            cluster.network.start_process(host)
        for _ in range(100):
            cluster.scheduler.run_for(0.05)
            cores = [host.process.node for host in cluster.placers]
            loaded.update(core.controller.state.epoch.number for core in cores if core.controller.state)
            answered.update(map(fetch_status_epoch, cores))
        assert min(loaded) < number
        # The backup lacks the pipeline of the workers' epoch, so the placers supersede that epoch and cannot adopt it.
        # The owners of the lost catalog then claim their sources again, in epochs that keep that placement.
        head = cluster.monitor.head
        assert head.placement.number == number + 1 and None in answered and min(answered - {None}) > number
        assert set(map(fetch_status_epoch, cores)) == {head.number}
        [restored] = (epoch for epoch in cluster.monitor.epochs.values() if epoch.number == number + 1)
        assert not restored.find_ownership(workload.MAIN_PIPELINE).groups  # the backup's owners may be outdated

    run_script(restore_backup)


def test_two_placers_without_store_access_do_not_alternate_as_leader():
    def crash_worker(cluster):
        cluster.scheduler.run_for(0.5)
        (leader,) = cluster.list_leaders()
        peers = leader.process.node.election.peers
        successor = cluster.placers[min(peers, key=lambda index: (peers[index].heartbeat.is_exposed, index))]
        cluster.store.disconnection_counts.update([leader, successor])
        process = cluster.workers[0].process
        cluster.network.crash_process(process.host, loses_power=False)
        cluster.scheduler.run_for(COMMIT_TIMEOUT)
        assert not is_member(cluster, process)
        cluster.store.disconnection_counts.clear()
        cluster.network.start_process(process.host)

    run_script(crash_worker, placer_count=5)


def test_worker_joins_although_it_cannot_reach_the_leader():
    def restart_worker(cluster):
        cluster.scheduler.run_for(0.5)
        worker, leaders = cluster.workers[0], cluster.list_leaders()
        cluster.network.crash_process(worker, loses_power=False)
        cluster.network.block_routes([*product([worker], leaders), *product(leaders, [worker])])
        cluster.network.start_process(worker)
        cluster.scheduler.run_for(COMMIT_TIMEOUT)
        assert is_member(cluster, worker.process)

    run_script(restart_worker)


def test_operators_return_with_repair_off_after_a_change_during_their_outage():
    def update_during_outage(cluster):
        hosts = cluster.workers[:2]
        for host in hosts:
            cluster.network.crash_process(host, loses_power=False)
        cluster.scheduler.run_for(0.5)
        cluster.administrator.deploy_pipeline(workload.build_main_pipeline(cluster.schedule, 1))
        cluster.scheduler.run_for(1.0)
        assert cluster.monitor.head.cause.startswith("deploy")
        for host in hosts:
            cluster.network.start_process(host)

    run_script(update_during_outage, repair=False, utilization=1.0)


def test_wrong_placer_clock_does_not_stop_the_pipeline():
    def shift_clock(cluster):
        cluster.placers[0].clock_offset = 2.0
        cluster.scheduler.run_for(5.0)
        cluster.network.crash_process(cluster.workers[0], loses_power=False)
        cluster.scheduler.run_for(3.0)
        result = cluster.subscribers[0].process.node.last_result
        assert result.coverage == 1 and result.window_end_ms / 1000 > cluster.scheduler.wall_time - 1
        cluster.placers[0].clock_offset = 0.0
        cluster.network.start_process(cluster.workers[0])

    run_script(shift_clock, placer_count=1)


def test_worker_with_permanently_cut_data_links_is_readmitted_ever_less_often():
    def cut_data_links(cluster):
        worker, *others = [*reversed(cluster.workers), *cluster.producers]
        routes = [*product([worker], others), *product(others, [worker])]
        cluster.network.block_routes(routes)
        cluster.scheduler.run_for(100.0)
        assert 1 <= sum(epoch.cause.startswith("evacuation") for epoch in cluster.monitor.epochs.values()) <= 3
        cluster.network.unblock_routes(routes)

    run_script(cut_data_links, placer_count=1, cluster_sizes=(1, 1), utilization=1.0, window_ms=1000, deadline_ms=1000)


def test_overloaded_worker_is_evicted_after_a_failed_attempt():
    def slow_worker(cluster):
        worker = cluster.workers[0]
        worker.wake_delay, cluster.store.disconnection_counts[cluster.placers[0]] = 0.2, 1
        cluster.scheduler.run_for(10.0)
        cluster.store.disconnection_counts.clear()
        cluster.scheduler.run_for(5.0)
        assert any(epoch.cause.startswith("evacuation") for epoch in cluster.monitor.epochs.values())
        worker.wake_delay = 0.0

    run_script(slow_worker, placer_count=1)


def test_late_registration_on_a_dead_link_does_not_orphan_the_worker():
    def register_twice(cluster):
        worker, placer = cluster.workers[-1].process, cluster.placers[0].process
        dead_link = RecordingLink()
        placer.node.handle_message(dead_link, worker.identity, placer.read_clock())
        placer.node.handle_close(dead_link, placer.read_clock())
        worker.host.pause_count = 1
        cluster.scheduler.run_for(1.0)
        assert not is_member(cluster, worker)
        worker.host.pause_count = 0
        worker.request_wake(cluster.scheduler.time)

    run_script(register_twice, placer_count=1)


def test_quarantine_survives_a_leader_change():
    def crash_leader(cluster):
        worker, *others = [*reversed(cluster.workers), *cluster.producers]
        routes = [*product([worker], others), *product(others, [worker])]
        cluster.network.block_routes(routes)
        cluster.scheduler.run_for(4.0)
        (leader,) = cluster.list_leaders()
        cluster.network.crash_process(leader, loses_power=False)
        for _ in range(50):
            assert not is_member(cluster, worker.process)
            cluster.scheduler.run_for(0.1)
        cluster.network.unblock_routes(routes)
        cluster.network.start_process(leader)

    run_script(crash_leader)


def test_graceful_stop_is_not_recorded_as_a_failure():
    def stop_worker(cluster):
        cluster.wait_for_claims()
        host = cluster.workers[0]
        host.process.call_later(0, host.process.node.leave_cluster)
        cluster.scheduler.run_for(0.5)
        assert cluster.monitor.head.cause == "leave: c0/0"
        cluster.network.crash_process(host, loses_power=False)
        cluster.network.start_process(host)

    run_script(stop_worker)


def test_added_workers_join_once_workers_per_cluster_is_raised():
    def change_worker_count(cluster):
        (node,) = (host.process.node for host in cluster.placers)
        for worker_count in (1, 2):
            node.controller.settings = replace(node.config.settings, workers_per_cluster=worker_count)
            node.config = replace(node.config, settings=node.controller.settings)
            if worker_count == 1:
                cluster.administrator.apply_inventory(
                    replace(cluster.inventory, clusters=cluster.inventory.clusters[::-1])
                )
            cluster.scheduler.run_for(4.0)
            assert (cluster.monitor.head.incarnations > 0).tolist() == [True] * 3 * worker_count

    run_script(change_worker_count, placer_count=1, cluster_sizes=(2, 2, 2))


def test_worker_outside_the_inventory_is_logged_once():
    def remove_cluster(cluster):
        cluster.administrator.apply_inventory(replace(cluster.inventory, clusters=cluster.inventory.clusters[:-1]))
        cluster.scheduler.run_for(3.0)
        assert sum("not in the inventory" in line for line in cluster.monitor.trace) == 1

    run_script(remove_cluster, placer_count=1)


@pytest.mark.parametrize("seed", range(3))
def test_the_worker_with_cut_data_links_is_evicted_and_not_its_only_peer(seed):
    def cut_data_links(cluster):
        worker, *others = [*reversed(cluster.workers), *cluster.producers]
        routes = [*product([worker], others), *product(others, [worker])]
        cluster.network.block_routes(routes)
        cluster.scheduler.run_for(8.0)
        assert [is_member(cluster, host.process) for host in cluster.workers] == [True, False]
        cluster.network.unblock_routes(routes)

    run_script(
        cut_data_links, seed, placer_count=1, cluster_sizes=(1, 1), utilization=1.0, window_ms=1000, deadline_ms=1000
    )


def test_a_cluster_that_can_send_but_not_receive_is_removed_within_half_a_second():
    def cut_inbound_traffic(cluster):
        cluster.scheduler.run_for(8.0)
        hosts = cluster.workers[:2]
        routes = list(product(set(cluster.network.hosts.values()).difference(hosts), hosts))
        cluster.network.block_routes(routes)
        cluster.scheduler.run_for(0.5)
        assert [host for host in cluster.workers if not is_member(cluster, host.process)] == hosts
        cluster.network.unblock_routes(routes)

    run_script(cut_inbound_traffic, cluster_sizes=(2, 2, 2))


@pytest.mark.parametrize("duration", [1.6, 2.0, 2.4, 2.8, 3.2, 3.6])
def test_a_partition_during_an_outage_of_the_majority_quarantines_nobody_afterwards(duration):
    def partition_worker(cluster):
        cluster.scheduler.run_for(6.0)
        worker = cluster.workers[cluster.monitor.head.operator_slots[0]]
        others = [host for host in cluster.network.hosts.values() if host is not worker]
        routes = [*product([worker], others), *product(others, [worker]), *permutations(cluster.placers, 2)]
        cluster.network.block_routes(routes)
        cluster.scheduler.run_for(duration)
        cluster.network.unblock_routes(routes)
        cluster.scheduler.run_for(5.0)
        assert not any(epoch.cause.startswith("evacuation") for epoch in cluster.monitor.epochs.values())

    run_script(partition_worker)


def test_restarted_placers_remove_a_dead_worker_within_3_seconds():
    def restart_placers(cluster):
        process = cluster.workers[0].process
        for host in (*cluster.placers, process.host):
            cluster.network.crash_process(host, loses_power=False)
        cluster.scheduler.run_for(2.5)
        for host in cluster.placers:
            cluster.network.start_process(host)
        cluster.scheduler.run_for(3.0)
        assert not is_member(cluster, process)
        assert all(is_member(cluster, host.process) for host in cluster.workers[1:])
        cluster.network.start_process(process.host)

    run_script(restart_placers)


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize(("isolated_count", "is_one_way"), [(3, True), (3, False), (5, True), (5, False)])
def test_a_placer_majority_that_hears_no_worker_costs_no_coverage(isolated_count, is_one_way, seed):
    def isolate_placers(cluster):
        cluster.scheduler.run_for(6.0)
        monitor, placers = cluster.monitor, cluster.placers[:isolated_count]
        previous, start_index = monitor.head, len(monitor.history)
        others = [host for host in cluster.network.hosts.values() if host not in placers]
        routes = [*product(others, placers), *(() if is_one_way else product(placers, others))]
        cluster.network.block_routes(routes)
        cluster.scheduler.run_for(10.0)
        for host in others[::-1]:  # as if their reconnection attempts were at different phases
            cluster.network.unblock_routes([route for route in routes if host in route])
            cluster.scheduler.run_for(0.3 * (host in cluster.workers))
        cluster.scheduler.run_for(4.0)
        epochs = [epoch for epoch in monitor.epochs.values() if epoch.number > previous.number]
        results = [item for item in monitor.history[start_index:] if isinstance(item, ResultReceived)]
        assert [(epoch.incarnations > 0).sum() for epoch in epochs] == [0, len(cluster.workers)]
        before, after = (epoch.find_clusters(epoch.operator_slots) for epoch in (previous, epochs[-1]))
        assert before.tolist() == after.tolist()
        assert len(results) >= 16
        assert all(result.coverage == 1 and not result.skipped_windows for result in results)

    fields = {"cluster_sizes": (3, 2, 1, 1, 1), "utilization": 0.95, "window_ms": 1000, "deadline_ms": 1000}
    run_script(isolate_placers, seed, placer_count=5, **fields)


@pytest.mark.parametrize(("final_delay", "timeout"), [(0.0, 12.0), (0.15, 90.0)], ids=["ending", "lasting"])
def test_an_overload_delays_a_rebalance_for_a_limited_time(final_delay, timeout):
    def slow_workers(cluster):
        def list_causes():
            return [epoch.cause.partition(":")[0] for epoch in cluster.monitor.epochs.values()]

        for host in cluster.workers:
            host.wake_delay = 0.15
        cluster.network.crash_process(cluster.workers[0], loses_power=False)
        cluster.network.start_process(cluster.workers[0])
        cluster.scheduler.run_for(30.0)
        assert not {"rebalance", "evacuation"}.intersection(list_causes())
        for host in cluster.workers:
            host.wake_delay = final_delay
        cluster.scheduler.run_for(timeout)
        assert "rebalance" in list_causes()
        for host in cluster.workers:
            host.wake_delay = 0.0

    run_script(slow_workers, placer_count=1, cluster_sizes=(1, 1, 1, 1), utilization=1.0)


def test_a_follower_reads_only_the_blobs_that_it_lacks_and_each_once(monkeypatch):
    reads, read_blob = Counter(), EpochLog.read_blob

    def count_read(log, digest):
        reads[log, digest] += 1
        return read_blob(log, digest)

    def update_pipeline(cluster):
        cluster.wait_for_claims()
        [leader], [previous] = cluster.list_leaders(), cluster.monitor.head.deployments
        monkeypatch.setattr(EpochLog, "read_blob", count_read)
        cluster.store.extra_delay = 0.1
        pipeline = replace(workload.build_main_pipeline(cluster.schedule, 0), weight=2.0)
        cluster.administrator.deploy_pipeline(pipeline, leader)
        cluster.scheduler.run_for(5)
        cluster.store.extra_delay = 0.0
        [deployment] = cluster.monitor.head.deployments
        assert deployment.pipeline_digest != previous.pipeline_digest
        assert [(digest, count) for (_, digest), count in reads.items()] == [(deployment.pipeline_digest, 1)] * 4

    run_script(update_pipeline, placer_count=5)
