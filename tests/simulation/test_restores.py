"""A single placer whose disk is emptied, rolled back or restored, through the production start of an empty store."""

from itertools import product

import numpy as np
import pytest
from msgspec.structs import replace

from ridethrough.model.epoch import CauseKind
from ridethrough.model.placers import StoreReport
from ridethrough.placer.api import requests
from ridethrough.placer.storage import initialize_empty_store
from ridethrough.store.backup import encode_backup
from tests.simulation import workload
from tests.simulation.cluster import VirtualCluster
from tests.simulation.generations import get_number
from tests.simulation.runner import run_schedule
from tests.simulation.schedule import Schedule
from tests.simulation.test_lost_disks import list_violations

REFUSAL = (
    "the change was not applied, because a restore at another address could undo it: the relays of 2 of 3 clusters "
    "do not confirm it; reconnect them, or run `ridethrough placers proceed` to rely on the placers' disks alone"
)


class SinglePlacerCluster(VirtualCluster):
    is_bootstrapped = False

    async def initialize_store(self, controller):
        await initialize_empty_store(controller, self.inventory, self.backup)

    def _create_placer(self, *arguments):
        core = super()._create_placer(*arguments)
        fields = {"is_bootstrapped": self.is_bootstrapped, "is_restoring": self.backup is not None}
        core.evidence.set_report(StoreReport("sqlite", has_quorum=True, **fields))
        return core

    def replace_disk(self, values, restarted_workers=(), backup=None, is_bootstrapped=False):
        for host in (*self.placers, *restarted_workers):
            self.network.crash_process(host, loses_power=False)
        self.store.values = dict(values)
        self.backup, self.is_bootstrapped = backup and encode_backup(backup), is_bootstrapped
        for host in (*self.placers, *restarted_workers):
            self.network.start_process(host)
        self.scheduler.run_for(12.0)

    def deploy_pipeline(self, pipeline):
        self.administrator.deploy_pipeline(pipeline)
        self.scheduler.run_for(1.0)

    def update_pipeline(self, count=1):
        for index in range(count):
            self.deploy_pipeline(replace(workload.build_main_pipeline(self.schedule, 0), weight=index + 2.0))


def run_script(script, **fields):
    """The monitor requires rising numbers, and at the end, complete results at the first subscriber."""
    schedule = Schedule(1, placer_count=1, utilization=0.2, **fields)
    outcome = run_schedule(schedule, script, SinglePlacerCluster)
    assert list_violations(outcome) == [], "\n".join(line for line in outcome.trace if "coverage" not in line)


@pytest.mark.parametrize("holder", ["workers", "clients"])
@pytest.mark.parametrize("has_restore_file", [False, True])
def test_an_empty_store_is_not_founded_while_a_process_holds_an_epoch(holder, has_restore_file):
    def lose_disk(cluster):
        cluster.wait_for_claims()
        backup, number = dict(cluster.store.values), cluster.monitor.head.number
        cluster.scheduler.run_for(1.0)
        cluster.replace_disk({}, cluster.workers if holder == "clients" else (), backup if has_restore_file else None)
        core = cluster.placers[0].process.node
        assert cluster.store.values == {} and not core.can_commit
        assert f"holds epoch {number}" in core.controller.describe_wait()
        cluster.replace_disk({}, backup=backup, is_bootstrapped=True)

    run_script(lose_disk)


@pytest.mark.parametrize("method", ["backup", "old disk"])
def test_clients_follow_a_store_that_returns_to_one_epoch_twice_without_any_worker_of_the_last(method):
    def restore_twice(cluster):
        saved = dict(cluster.store.values)
        for _ in range(2):
            cluster.update_pipeline(6)
            if method == "backup":
                cluster.replace_disk({}, cluster.workers, backup=saved, is_bootstrapped=True)
            else:
                cluster.replace_disk(saved, cluster.workers)

    run_script(restore_twice)


@pytest.mark.parametrize("holder", ["worker", "clients"])
def test_a_new_store_overtakes_the_epoch_that_a_process_holds_from_the_previous_one(holder):
    def bootstrap_again(cluster):
        network, absent = cluster.network, cluster.workers[:1] if holder == "worker" else []
        cluster.update_pipeline(10)
        isolated = [*absent, *cluster.producers, *cluster.subscribers]
        others = [host for host in network.hosts.values() if host not in isolated]
        network.block_routes(routes := [*product(isolated, others), *product(others, isolated)])
        previous, cluster.monitor.head = cluster.monitor.head, None  # a new store may count from 1
        cluster.replace_disk({}, cluster.workers[len(absent) :], is_bootstrapped=True)
        cluster.deploy_pipeline(replace(workload.build_main_pipeline(cluster.schedule, 0), weight=11.0))
        cluster.deploy_pipeline(workload.build_second_pipeline(cluster.schedule))
        network.unblock_routes(routes)
        cluster.scheduler.run_for(12.0)
        assert cluster.monitor.head.number > previous.number
        assert cluster.monitor.head.find_deployment(workload.SECOND_PIPELINE)

    run_script(bootstrap_again)


def test_an_epoch_that_is_recovered_from_the_workers_is_stored_without_a_further_change():
    def roll_back_disk(cluster):
        saved, target = dict(cluster.store.values), f"worker:{cluster.workers[0].name}"
        cluster.administrator.submit_request(requests.create_drain_request(target))
        cluster.scheduler.run_for(5.0)
        number = cluster.monitor.head.number
        cluster.replace_disk(saved)
        assert get_number(cluster.store.values) > number and cluster.monitor.head.drained_targets == (target,)

    run_script(roll_back_disk, rebalance_delay=600.0)


def test_a_clients_higher_number_does_not_shorten_the_time_to_load_the_workers_epoch():
    def roll_back_disk(cluster):
        saved, target = dict(cluster.store.values), f"worker:{cluster.workers[0].name}"
        cluster.administrator.submit_request(requests.create_drain_request(target))
        cluster.scheduler.run_for(5.0)
        routes = [*product(cluster.placers, cluster.workers), *product(cluster.workers, cluster.placers)]
        cluster.network.block_routes(routes)
        cluster.replace_disk(saved)
        process = cluster.placers[0].process
        load_record = process.node.controller.load_record

        async def load_slowly(record):
            await process.sleep(0.5)
            await load_record(record)

        process.node.controller.load_record = load_slowly
        cluster.network.unblock_routes(routes)
        cluster.scheduler.run_for(12.0)
        assert cluster.monitor.head.drained_targets == (target,)

    run_script(roll_back_disk, rebalance_delay=600.0)


def test_a_restore_keeps_the_running_workers_and_their_operators():
    def restore_after_failure(cluster):
        backup, epoch = dict(cluster.store.values), cluster.monitor.head
        failed = cluster.network.hosts[epoch.format_worker_name(epoch.operator_slots.item(0))]
        cluster.administrator.apply_inventory(replace(cluster.inventory, clusters=cluster.inventory.clusters[::-1]))
        cluster.update_pipeline()
        cluster.network.crash_process(failed, loses_power=False)
        cluster.scheduler.run_for(5.0)
        running = cluster.monitor.head
        cluster.replace_disk({}, backup=backup, is_bootstrapped=True)
        restored = next(item for item in cluster.monitor.epochs.values() if item.cause_kind is CauseKind.RESTORE)
        assert (restored.inventory_digest, restored.deployments) == (epoch.inventory_digest, epoch.deployments)
        assert set(restored.incarnations) == set(running.incarnations)
        assert np.array_equal(*(item.incarnations[item.operator_slots] for item in (restored, running)))
        assert np.array_equal(restored.primary_starts, running.primary_starts)  # so each state is kept
        cluster.network.start_process(failed)

    run_script(restore_after_failure, rebalance_delay=600.0)


def list_remote_workers(cluster):
    """Return the workers outside the first cluster."""
    return [host for host in cluster.workers if host not in next(iter(cluster.hosts_by_cluster.values()))]


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("remedy", ["reconnection", "override"])
def test_a_placer_without_most_clusters_refuses_changes_until_they_return_or_it_is_overridden(remedy, restarts):
    def isolate_with_one_cluster(cluster):
        absent = list_remote_workers(cluster)
        cluster.network.block_routes(routes := [*product(cluster.placers, absent), *product(absent, cluster.placers)])
        if restarts:
            cluster.replace_disk(cluster.store.values)
        else:
            cluster.scheduler.run_for(12.0)
        target = f"worker:{absent[0].name}"
        cluster.administrator.submit_request(requests.create_drain_request(target))
        cluster.scheduler.run_for(8.0)
        assert cluster.monitor.head.drained_targets == ()
        assert any(REFUSAL in line for line in cluster.monitor.trace)
        if remedy == "override":
            cluster.placers[0].process.node.evidence.is_overridden = True
            cluster.scheduler.run_for(2.0)
            assert cluster.monitor.head.drained_targets == (target,)
        cluster.network.unblock_routes(routes)
        cluster.scheduler.run_for(12.0)
        assert cluster.monitor.head.drained_targets == (target,)

    run_script(isolate_with_one_cluster)


def test_a_restart_ends_an_override_so_that_a_replaced_placer_acknowledges_nothing():
    """While the placer is down, the unreachable workers may move to a backup that is restored at another address."""

    def restart_after_override(cluster):
        absent = list_remote_workers(cluster)
        cluster.network.block_routes(routes := [*product(cluster.placers, absent), *product(absent, cluster.placers)])
        cluster.scheduler.run_for(12.0)
        cluster.placers[0].process.node.evidence.is_overridden = True
        first_target, second_target = (f"worker:{host.name}" for host in absent[:2])
        cluster.administrator.submit_request(requests.create_drain_request(first_target))
        cluster.scheduler.run_for(2.0)
        cluster.replace_disk(cluster.store.values)
        cluster.administrator.submit_request(requests.create_drain_request(second_target))
        cluster.scheduler.run_for(8.0)
        assert cluster.monitor.head.drained_targets == (first_target,)
        assert any(REFUSAL in line for line in cluster.monitor.trace)
        cluster.network.unblock_routes(routes)
        cluster.scheduler.run_for(12.0)

    run_script(restart_after_override)


def test_a_placer_acknowledges_changes_while_the_workers_of_most_clusters_are_stopped():
    def stop_workers(cluster):
        for host in (absent := list_remote_workers(cluster)):
            cluster.network.crash_process(host, loses_power=False)
        cluster.scheduler.run_for(5.0)
        cluster.administrator.submit_request(requests.create_drain_request(target := f"worker:{absent[0].name}"))
        cluster.scheduler.run_for(1.0)
        assert cluster.monitor.head.drained_targets == (target,) and not cluster.administrator.pending_requests
        for host in absent:
            cluster.network.start_process(host)

    run_script(stop_workers)
