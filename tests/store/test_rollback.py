"""The one rollback that the store cannot detect, on real placers and workers."""

import asyncio
import contextlib
import shutil

import pytest

import ridethrough
from ridethrough.model.errors import RidethroughError
from ridethrough.store.directory import MemberDirectory
from ridethrough.testbed.cluster import ClusterOptions, LocalCluster
from tests.faults.harness import make_workload

pytestmark = pytest.mark.cluster


async def drain_when_available(client, target):
    async with asyncio.timeout(60):
        while True:
            with contextlib.suppress(RidethroughError):
                return await client.admin.drain(target)
            await asyncio.sleep(0.05)


async def test_workers_restore_the_epoch_that_an_undetected_rollback_lost():
    pipeline, inventory = make_workload(machines=1, utilization=0.5)
    first, second = (cluster.name for cluster in inventory.clusters[:2])
    async with (
        LocalCluster(inventory, ClusterOptions(placer_count=5)) as cluster,
        ridethrough.connect(cluster.client_config) as client,
    ):
        await client.admin.deploy(pipeline)
        await cluster.inject_fault("crash", "placer:3", "placer:4")
        await cluster.inject_fault("snapshot", "placer:2")
        lost_change = await drain_when_available(client, first)  # Only placers 0, 1 and 2 store it.
        await asyncio.sleep(2)  # The workers receive it.
        await cluster.inject_fault("crash", "placer:0", "placer:1", "placer:2")

        path = cluster.directory.get_placer_path(2)
        path.rename(path.with_suffix(".lost"))
        shutil.move(path.with_suffix(".snapshot"), path)
        MemberDirectory(path / "etcd").write_seal("voter")  # A block-level snapshot restores the seal too.
        await cluster.inject_fault("restart", "placer:2", "placer:3", "placer:4")

        next_change = await drain_when_available(client, second)
        assert next_change.epoch > lost_change.epoch
        assert set((await client.admin.get_status()).drained) == {first, second}
        logs = "".join(path.read_text() for path in cluster.directory.logs_path.glob("placer-*.log"))
        assert "the store is behind a committed epoch" in logs  # The store did lose the write.
