"""The members share one wait for absent members. Members 3 and 4 are absent in each test."""

import asyncio

import pytest

from ridethrough.store.cold_start import DiskReport
from ridethrough.store.cold_start_wait import ColdStartWait
from ridethrough.store.discovery import PeerDiscovery, announce_report
from ridethrough.store.etcd_api import cancel_tasks
from tests.store.cluster import EtcdCluster, write_wrapper

pytestmark = pytest.mark.cluster

POSITION = (2, 10)


def start_discovery(cluster, index, timeout_ms, position=POSITION):
    cluster.config_options["cold_start_timeout_ms"] = timeout_ms
    report = DiskReport(index, position, is_sealed=position is not None)
    config = cluster.get_config(index)
    return asyncio.create_task(PeerDiscovery(config, cluster.api, report, ColdStartWait(config)).wait_for_peers())


async def test_member_joins_starting_partners_without_another_wait(cluster):
    await cluster.open_store(timeout=20).put("key", b"value")
    await cluster.move_leadership(0)
    await cluster.crash(2)
    await cluster.crash(0, 1, 3, 4)
    cluster.config_options["cold_start_timeout_ms"] = 0
    cluster.start(0, 1)
    cluster.config_options["executable"] = write_wrapper(cluster.directory, "exec sleep 600 #")
    cluster.start(2)
    await cluster.wait_for_state("starting", 0, 1, 2)
    await cluster.crash(2)
    cluster.config_options = {"cold_start_timeout_ms": 600_000}
    await cluster.restart(2)
    assert await cluster.open_store(timeout=20).get("key") == b"value"


async def test_restarted_member_continues_the_wait_of_its_peers(tmp_path):
    async with EtcdCluster(tmp_path) as cluster:
        tasks = [start_discovery(cluster, index, 600_000) for index in range(3)]
        try:
            await asyncio.sleep(3)
            await cancel_tasks([tasks.pop()])
            plan = await asyncio.wait_for(start_discovery(cluster, 2, 3000), 2.9)
            assert plan.voter_indices == {0, 1, 2}
        finally:
            await cancel_tasks(tasks)


async def test_wait_begins_once_the_intact_disks_are_a_quorum(tmp_path):
    async with EtcdCluster(tmp_path) as cluster:
        tasks = [start_discovery(cluster, index, 1000, POSITION if index < 2 else None) for index in range(3)]
        try:
            await asyncio.sleep(1.5)
            await cancel_tasks([tasks.pop()])
            tasks.append(start_discovery(cluster, 2, 1000))
            finished, _ = await asyncio.wait(tasks, timeout=0.7)
            assert not finished
            finished, _ = await asyncio.wait(tasks, timeout=20, return_when=asyncio.FIRST_COMPLETED)
            assert finished.pop().result().voter_indices == {0, 1, 2}
        finally:
            await cancel_tasks(tasks)


@pytest.mark.parametrize(("compared_position", "is_start_expected"), [(POSITION, True), ((2, 11), False)])
async def test_wait_is_repeated_only_if_the_most_recent_log_has_left(tmp_path, compared_position, is_start_expected):
    async with EtcdCluster(tmp_path) as cluster:
        tasks = [start_discovery(cluster, 2, 600_000)]
        for index in (0, 1):
            report = DiskReport(index, POSITION, True, is_starting=True, compared_position=compared_position)
            tasks.append(asyncio.create_task(announce_report(cluster.get_config(index), cluster.api, report)))
        try:
            await asyncio.wait(tasks[:1], timeout=20 if is_start_expected else 1.5)
            assert tasks[0].done() == is_start_expected
        finally:
            await cancel_tasks(tasks)
