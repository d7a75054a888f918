"""Rolled-back, corrupt and empty disks under real placers and workers."""

import asyncio
import contextlib
import shutil
from functools import partial

import msgspec
import psutil
import pytest

import ridethrough
from ridethrough.model.errors import RidethroughError
from ridethrough.placer.epochs.log import EpochLog
from ridethrough.placer.epochs.recent_history import MAX_CARRIED_ENTRIES
from ridethrough.store.replica import ETCD_DIRECTORY, STORE_FILE, mark_bootstrap
from ridethrough.store.sqlite import SqliteStore
from ridethrough.testbed.cluster import ClusterOptions, LocalCluster
from tests.faults.harness import make_workload
from tests.polling import wait_until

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
async def start_cluster(placer_count):
    async with (
        LocalCluster(INVENTORY, ClusterOptions(placer_count=placer_count)) as cluster,
        ridethrough.connect(cluster.client_config) as client,
    ):
        await client.admin.deploy(PIPELINE)
        yield cluster, client


def roll_back_disk(cluster, index):
    path = cluster.directory.get_placer_path(index)
    path.rename(path.with_suffix(".lost"))
    path.with_suffix(".snapshot").rename(path)


async def wait_for_status_error(admin, expected, placer=2):
    async def has_expected_error():
        with pytest.raises(RidethroughError) as error:
            await admin.get_status(placer=placer)
        return expected in str(error.value)

    await wait_until(has_expected_error)


@contextlib.asynccontextmanager
async def lose_change(request_change, needs_override=False):
    """Make the store lose `request_change(admin)`, then drain SECOND_CLUSTER. Yield `admin` and the placers' logs."""
    async with start_cluster(5) as (cluster, client):
        await cluster.inject_fault("crash", "placer:3", "placer:4")
        await cluster.inject_fault("snapshot", "placer:2")
        lost_change = await retry_change(lambda: request_change(client.admin))  # Only placers 0, 1 and 2 store it.
        await asyncio.sleep(2)  # The workers receive it.
        await cluster.inject_fault("crash", "placer:0", "placer:1", "placer:2")
        roll_back_disk(cluster, 2)
        await cluster.inject_fault("restart", "placer:2", "placer:3", "placer:4")

        if needs_override:
            await wait_for_status_error(client.admin, "waiting for placers 0, 1, whose disks may hold epoch")
            await client.admin.override_evidence()
        assert (await retry_change(lambda: client.admin.drain(SECOND_CLUSTER))).epoch > lost_change.epoch
        yield client.admin, "".join(path.read_text() for path in cluster.directory.logs_path.glob("placer-*.log"))


async def test_workers_restore_the_epoch_that_an_undetected_rollback_lost():
    async with lose_change(lambda admin: admin.drain(FIRST_CLUSTER)) as (admin, logs):
        assert "the store is behind a committed epoch" in logs
        assert set((await admin.get_status()).drained) == {FIRST_CLUSTER, SECOND_CLUSTER}


async def test_placers_wait_for_a_lost_document_and_reuse_no_number_after_the_override():
    inventory = msgspec.structs.replace(INVENTORY, clusters=INVENTORY.clusters[::-1])
    async with lose_change(lambda admin: admin.apply_inventory(inventory), needs_override=True) as (admin, _):
        assert (await admin.apply_inventory(inventory)).committed


@pytest.mark.parametrize(
    ("is_fleet_restarted", "awaited"),
    [(False, "placers 0, whose disks may hold epoch"), (True, "placers 0 or for relays in")],
    ids=["running", "restarted"],
)
async def test_deployment_on_one_absent_disk_of_three_survives_a_rollback(is_fleet_restarted, awaited):
    workers = ["worker:all"] if is_fleet_restarted else []
    async with start_cluster(3) as (cluster, client):
        await cluster.inject_fault("crash", "placer:2")
        await cluster.inject_fault("snapshot", "placer:1")
        await retry_change(lambda: client.admin.deploy(msgspec.structs.replace(PIPELINE, weight=2.0)))
        await cluster.inject_fault("crash", "placer:0", "placer:1", *workers)
        roll_back_disk(cluster, 1)
        await cluster.inject_fault("restart", "placer:1", "placer:2", *workers)
        await wait_for_status_error(client.admin, awaited)
        await asyncio.sleep(6)  # longer than any timeout of a starting placer
        await wait_for_status_error(client.admin, awaited)
        assert not any(health and health.is_ready for health in await client.admin.get_health())

        await cluster.inject_fault("restart", "placer:0")
        await cluster.wait_until_ready(60)
        assert (await client.admin.get_pipeline(PIPELINE.name)).weight == 2.0


async def test_a_returning_replica_completes_the_history_after_a_rollback():
    async def list_entries():
        return [(entry.epoch, entry.changes) for entry in await retry_change(client.admin.get_history)]

    async def has_expected_entries():
        return (await list_entries())[: len(expected)] == expected

    async with start_cluster(3) as (cluster, client):
        await cluster.inject_fault("crash", "placer:2")
        await cluster.inject_fault("snapshot", "placer:1")
        for change in [client.admin.drain, client.admin.undrain] * (MAX_CARRIED_ENTRIES // 2 + 1):
            await retry_change(partial(change, FIRST_CLUSTER))
        expected = await list_entries()
        await cluster.inject_fault("crash", "placer:0", "placer:1")
        roll_back_disk(cluster, 1)
        await cluster.inject_fault("restart", "placer:1", "placer:2")
        report = await retry_change(lambda: client.admin.drain(SECOND_CLUSTER))
        assert not await has_expected_entries()
        await cluster.inject_fault("restart", "placer:0")
        await wait_until(has_expected_entries)
        assert report.epoch > 10**12  # a new generation continues at Unix time in milliseconds
        assert (await client.admin.get_history_entry(report.epoch)).cause == f"drain: {SECOND_CLUSTER}"


async def test_corrupt_replica_is_replaced_and_no_acknowledged_change_is_lost():
    async def are_all_placers_ready():
        return all(health and health.is_ready for health in await client.admin.get_health())

    placers, corrupt_content = ("placer:0", "placer:1", "placer:2"), b"corrupt!" * 1024
    async with start_cluster(3) as (cluster, client):
        await retry_change(lambda: client.admin.deploy(msgspec.structs.replace(PIPELINE, weight=2.0)))
        acknowledged = await retry_change(lambda: client.admin.drain(FIRST_CLUSTER))
        await cluster.inject_fault("crash", *placers)
        directory = cluster.directory.get_placer_path(0)
        (directory / f"{STORE_FILE}-wal").unlink(missing_ok=True)  # its pages would mask the corrupt ones
        (directory / STORE_FILE).write_bytes(corrupt_content)
        await cluster.inject_fault("restart", *placers)

        await cluster.wait_until_ready(60)
        await wait_until(are_all_placers_ready)
        assert (directory / f"{STORE_FILE}.corrupt").read_bytes() == corrupt_content
        assert set((await client.admin.get_status(placer=0)).drained) == {FIRST_CLUSTER}
        assert (await client.admin.get_pipeline(PIPELINE.name)).weight == 2.0
        assert (await retry_change(lambda: client.admin.drain(SECOND_CLUSTER))).epoch > acknowledged.epoch

        await cluster.inject_fault("crash", "placer:0")
        replica = SqliteStore(directory / STORE_FILE)
        record = await EpochLog(replica).read_verified_record()
        await replica.close()
        assert record.epoch.number >= acknowledged.epoch


async def test_hung_etcd_makes_its_placer_unready_and_is_restarted():
    async def is_ready(expected):
        health = (await client.admin.get_health())[0]
        return health and health.leader is not None and health.is_ready is expected  # an election ends readiness too

    async with start_cluster(3) as (cluster, client):
        path = str(cluster.directory.get_placer_path(0) / ETCD_DIRECTORY)
        (process,) = (item for item in psutil.process_iter(["cwd"]) if item.info["cwd"] == path)
        process.suspend()
        await wait_until(partial(is_ready, False))
        await wait_until(lambda: not process.is_running())
        await wait_until(partial(is_ready, True))


async def test_change_that_too_few_relays_could_hold_is_refused_until_the_override(monkeypatch):
    monkeypatch.setattr("ridethrough.client.admin.RETRY_PERIOD", 1.0)
    async with start_cluster(3) as (cluster, client):
        await cluster.inject_fault("crash", *(f"worker:{item.name}/0" for item in INVENTORY.clusters[1:]))
        await asyncio.sleep(2.5)  # the relays' last reports expire
        with pytest.raises(RidethroughError, match=r"not applied.*ridethrough placers proceed"):
            await client.admin.undeploy(PIPELINE.name)
        with pytest.raises(RidethroughError, match=r"not applied.*ridethrough placers proceed"):
            await client.admin.undeploy(PIPELINE.name, dry_run=True)
        await client.admin.override_evidence()
        assert not (await client.admin.undeploy(PIPELINE.name, dry_run=True)).committed
        assert (await client.admin.undeploy(PIPELINE.name)).committed


async def test_single_placer_with_an_empty_disk_founds_no_store_until_it_is_bootstrapped():
    async with start_cluster(1) as (cluster, client):
        acknowledged = await client.admin.drain(FIRST_CLUSTER)
        await cluster.inject_fault("crash", "placer:0")
        shutil.rmtree(cluster.directory.get_placer_path(0))
        await cluster.inject_fault("restart", "placer:0")
        await wait_for_status_error(client.admin, "a worker or client holds epoch", placer=0)
        await asyncio.sleep(6)  # longer than any timeout of a starting placer
        await wait_for_status_error(client.admin, "restore a backup", placer=0)
        mark_bootstrap(cluster.directory.get_placer_path(0))
        await cluster.wait_until_ready(60)
        assert (await client.admin.get_status()).epoch > acknowledged.epoch
