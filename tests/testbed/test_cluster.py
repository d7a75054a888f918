import os

import aiohttp
import psutil
import pytest

from ridethrough import connect
from ridethrough.store.base import StoreUnavailableError
from ridethrough.store.etcd.api import EtcdApi
from ridethrough.store.etcd.config import EtcdTls
from ridethrough.store.etcd.membership import Membership
from ridethrough.testbed.cluster import ClusterOptions, LocalCluster
from tests.polling import wait_until
from tests.testbed.helpers import find_processes, make_small_workload

pytestmark = pytest.mark.cluster

PIPELINE, INVENTORY = make_small_workload()


async def has_etcd_quorum(cluster, placer_index):
    names = ("credentials/etcd-ca.crt", "certificates/etcd-0.crt", "certificates/etcd-0.key")
    api = EtcdApi(EtcdTls(*(str(cluster.directory.path / name) for name in names)))
    address = cluster.topology.get_address(cluster.topology.nodes[placer_index], "etcd_client")
    try:
        await Membership(api, f"https://{address}", timeout=1).list_members()
    except StoreUnavailableError:
        return False
    finally:
        await api.close()
    return True


async def test_placer_faults_include_etcd_and_the_store_survives_them_and_a_restart(tmp_path):
    options = ClusterOptions(placer_count=3, workers_per_cluster=1)
    directory = tmp_path / ("long-name" * 15)
    async with LocalCluster(INVENTORY, options, directory) as cluster, connect(cluster.client_config) as client:
        deployed_epoch = (await client.admin.deploy(PIPELINE)).epoch
        await cluster.inject_fault("snapshot", "placer:1")

        [leader] = (await cluster.inject_fault("partition", "placer:etcd-leader")).nodes
        await wait_until(lambda: has_etcd_quorum(cluster, (leader.index + 1) % 3))
        assert not await has_etcd_quorum(cluster, leader.index)
        assert (await client.admin.get_health())[leader.index] is None
        assert (await cluster.inject_fault("heal", "placer:etcd-leader")).nodes == [leader]
        await wait_until(lambda: has_etcd_quorum(cluster, leader.index))

        for disk in ("old", "empty"):
            marker_path = cluster.directory.get_placer_path(1) / "marker"
            marker_path.touch()
            await cluster.inject_fault("crash", "placer:1")
            await cluster.inject_fault("restart", "placer:1", disk=disk)
            await cluster.wait_until_ready(60)
            assert not marker_path.exists()

        [leader] = (await cluster.inject_fault("pause", "placer:leader")).nodes
        placer = psutil.Process((await cluster.get_process_status()).process_ids[leader.name])
        [etcd] = [child for child in placer.children() if child.name() == "etcd"]
        await wait_until(lambda: placer.status() == etcd.status() == psutil.STATUS_STOPPED)
    assert find_processes(tmp_path) == []

    async with LocalCluster(INVENTORY, options, directory) as cluster, connect(cluster.client_config) as client:
        status = await client.admin.get_status()
    assert status.epoch > deployed_epoch
    assert list(status.pipelines) == [PIPELINE.name]


async def test_worker_faults_take_effect_in_the_targeted_processes():
    options = ClusterOptions(gateway_clusters=("cluster-001",))
    async with LocalCluster(INVENTORY, options) as cluster, connect(cluster.client_config) as client:

        async def has_left(worker):
            return (await client.admin.get_status()).outputs[PIPELINE.name]["root"] != worker.name.partition(":")[2]

        await client.admin.deploy(PIPELINE)
        status = await client.admin.get_status()
        injection = await cluster.inject_fault("limit_cpu", "relays:cluster-002", cpu_count=1)
        assert tuple(node.index for node in injection.nodes) == status.clusters["cluster-002"].relays
        process_id = (await cluster.get_process_status()).process_ids[injection.nodes[0].name]
        assert len(os.sched_getaffinity(process_id)) == 1
        await cluster.inject_fault("reset", "relays:cluster-002")
        assert os.sched_getaffinity(process_id) == os.sched_getaffinity(0)

        for action, parameters in [("stop", {}), ("shift_clock", {"offset_ms": 5000}), ("slow", {"delay_ms": 500})]:
            [worker] = (await cluster.inject_fault(action, "root:machine", **parameters)).nodes
            await wait_until(lambda worker=worker: has_left(worker))

        async with aiohttp.ClientSession() as session, session.get(f"{cluster.get_gateway_url(0)}/healthz") as response:
            assert response.status == 200
        await cluster.check_processes()
