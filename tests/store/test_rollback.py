"""The one rollback that the store cannot detect, on real placers and workers."""

import asyncio
import contextlib

import msgspec
import pytest

import ridethrough
from ridethrough.model.errors import RidethroughError
from ridethrough.store.directory import MemberDirectory
from ridethrough.testbed.cluster import ClusterOptions, LocalCluster
from tests.faults.harness import make_workload

pytestmark = pytest.mark.cluster

PIPELINE, INVENTORY = make_workload(machines=1, utilization=0.5)
FIRST_CLUSTER, SECOND_CLUSTER = (cluster.name for cluster in INVENTORY.clusters[:2])


async def retry_change(request_change):
    async with asyncio.timeout(60):
        while True:
            with contextlib.suppress(RidethroughError):
                return await request_change()
            await asyncio.sleep(0.05)


@contextlib.asynccontextmanager
async def lose_change(request_change):
    """Make the store lose `request_change(admin)`, then drain SECOND_CLUSTER. Yield `admin` and the placers' logs."""
    async with (
        LocalCluster(INVENTORY, ClusterOptions(placer_count=5)) as cluster,
        ridethrough.connect(cluster.client_config) as client,
    ):
        await client.admin.deploy(PIPELINE)
        await cluster.inject_fault("crash", "placer:3", "placer:4")
        await cluster.inject_fault("snapshot", "placer:2")
        lost_change = await retry_change(lambda: request_change(client.admin))  # Only placers 0, 1 and 2 store it.
        await asyncio.sleep(2)  # The workers receive it.
        await cluster.inject_fault("crash", "placer:0", "placer:1", "placer:2")

        path = cluster.directory.get_placer_path(2)
        path.rename(path.with_suffix(".lost"))
        path.with_suffix(".snapshot").rename(path)
        MemberDirectory(path / "etcd").write_seal("voter")  # A block-level snapshot restores the seal too.
        await cluster.inject_fault("restart", "placer:2", "placer:3", "placer:4")

        assert (await retry_change(lambda: client.admin.drain(SECOND_CLUSTER))).epoch > lost_change.epoch
        yield client.admin, "".join(path.read_text() for path in cluster.directory.logs_path.glob("placer-*.log"))


async def test_workers_restore_the_epoch_that_an_undetected_rollback_lost():
    async with lose_change(lambda admin: admin.drain(FIRST_CLUSTER)) as (admin, logs):
        assert "the store is behind a committed epoch" in logs
        assert set((await admin.get_status()).drained) == {FIRST_CLUSTER, SECOND_CLUSTER}


async def test_epoch_number_is_not_reused_after_an_undetected_rollback_lost_a_document():
    inventory = msgspec.structs.replace(INVENTORY, clusters=INVENTORY.clusters[::-1])
    async with lose_change(lambda admin: admin.apply_inventory(inventory)) as (admin, _):
        assert (await admin.apply_inventory(inventory)).committed
