"""Opens the stores, the backup and the archive that commits 2e1f414 and 5ea35c4 wrote with write_fixtures.sh."""

import asyncio
import json
import os
import subprocess
import sys
import tarfile
import time
from pathlib import Path

import pytest

from ridethrough import connect
from ridethrough.gateway.config import ArchiveConfig
from ridethrough.model.documents.loading import load_inventory
from ridethrough.process.tasks import cancel_tasks
from ridethrough.store.backup import decode_backup
from ridethrough.store.sqlite import SqliteStore
from ridethrough.testbed.cluster import ClusterOptions, LocalCluster
from tests.gateway.processes import start_gateway
from tests.polling import wait_until

pytestmark = pytest.mark.cluster

FIRST_RELEASE = Path(__file__).with_name("2e1f414")
RELEASES = pytest.mark.parametrize(
    "release", [FIRST_RELEASE, FIRST_RELEASE.with_name("5ea35c4")], ids=lambda path: path.name
)
INVENTORY = load_inventory(FIRST_RELEASE / "inventory.yaml")
SOURCES = list(range(24))
READINGS_PER_WINDOW = 60


def extract_fixture(name, directory, release=FIRST_RELEASE):
    with tarfile.open(release / f"{name}.tar.xz") as archive:
        archive.extractall(directory, filter="data")


async def run_command(*arguments):
    command = [sys.executable, "-m", "ridethrough", *arguments, "--json"]
    return await asyncio.to_thread(subprocess.check_output, command, text=True)


def select_fields(actual, expected):
    """Return `actual` without the fields that later releases added to the documents in `expected`."""
    if isinstance(expected, dict):
        return {key: select_fields(actual[key], value) for key, value in expected.items()}
    if isinstance(expected, list):
        return [select_fields(*pair) for pair in zip(actual, expected, strict=True)]
    return actual


async def send_readings(client):
    async with client.producer("grid") as producer:
        while True:
            start_ns = (time.time_ns() // 10**9 + 1) * 10**9
            await asyncio.sleep(start_ns / 1e9 + 0.07 - time.time())
            await producer.advance_watermark(start_ns, SOURCES)
            timestamps = [start_ns + index * 10**6 for index in range(READINGS_PER_WINDOW) for _ in SOURCES]
            await producer.send(SOURCES * READINGS_PER_WINDOW, timestamps, [2.0] * len(timestamps))


async def check_results(client):
    sender = asyncio.create_task(send_readings(client))
    try:
        async with asyncio.timeout(60):
            for output in ("classifier", "root"):
                async for result in client.subscribe("grid", output):
                    if sorted(result.covered) == SOURCES:
                        break
    finally:
        sender.cancel()
        await asyncio.wait([sender])
    assert result.metrics["value"].count == len(SOURCES) * READINGS_PER_WINDOW
    assert result.metrics["value"].total == pytest.approx(2.0 * len(SOURCES))


async def check_deployment(directory, placer_count, history_name, etcd_overrides=None, release=FIRST_RELEASE):
    options = ClusterOptions(placer_count=placer_count, etcd_overrides=etcd_overrides or {})
    async with LocalCluster(INVENTORY, options, directory) as cluster, connect(cluster.client_config) as client:
        await check_results(client)
        config = ("--config", cluster.directory.client_config_path)
        status = json.loads(await run_command("status", *config))
        history = json.loads(await run_command("history", "--limit", "1000", *config))
    expected = json.loads((release / f"{history_name}-history.json").read_text())
    assert select_fields(history[: len(expected)], expected) == expected
    assert len(status["pipelines"]["grid"]["assignments"]) == 11
    assert status["clusters"]["south-1"]["state"] == "drained"


@RELEASES
@pytest.mark.parametrize(("name", "placer_count"), [("sqlite", 1), ("etcd", 3)])
async def test_store_produces_results(tmp_path, name, placer_count, release):
    extract_fixture(name, tmp_path, release)
    await check_deployment(tmp_path, placer_count, name, release=release)


@pytest.mark.skipif("ETCD_EXECUTABLES" not in os.environ, reason="scripts/test builds the other versions, with Go")
async def test_store_moves_to_the_latest_etcd_after_one_start_on_its_own(tmp_path):
    def has_refused():
        return any("opened with etcd 3.4 or 3.5" in path.read_text() for path in tmp_path.glob("logs/placer-*.log"))

    extract_fixture("etcd", tmp_path)
    latest = {"executable": os.environ["ETCD_EXECUTABLES"].split(os.pathsep)[-1]}
    too_early = asyncio.create_task(check_deployment(tmp_path, 3, "etcd", latest))
    await wait_until(has_refused)
    await cancel_tasks([too_early])
    await check_deployment(tmp_path, 3, "etcd")
    await check_deployment(tmp_path, 3, "etcd", latest)
    assert len(list(tmp_path.glob("placer-*/etcd/etcd-data-0.1-*/member/snap/db"))) == 3


async def test_load_check_passes_on_a_stored_pipeline(tmp_path):
    extract_fixture("sqlite", tmp_path)
    path = tmp_path / "pipeline.json"
    async with LocalCluster(INVENTORY, ClusterOptions(), tmp_path) as cluster, connect(cluster.client_config) as client:
        path.write_bytes(await client.admin.get_pipeline_json("grid"))
        config = ("--config", cluster.directory.client_config_path)
        report = json.loads(await run_command("loadgen", path, "--check", "--duration", "4", *config))
    assert report["violations"] == []


@RELEASES
async def test_backup_produces_results(tmp_path, release):
    store = SqliteStore(tmp_path / "placer-0" / "store.sqlite")
    await store.put_all(decode_backup((release / "grid.backup").read_bytes()))
    await store.close()
    await check_deployment(tmp_path, 1, "sqlite", release=release)


@RELEASES
async def test_archive_is_read_and_extended(tmp_path, release):
    async def count_new_results(output):
        expected = list(map(json.loads, (release / f"archive-{output}.jsonl").read_text().splitlines()))
        lines = (await run_command("archive", tmp_path / "archive", "grid", output)).splitlines()
        assert select_fields(list(map(json.loads, lines[: len(expected)])), expected) == expected != []
        return len(lines) - len(expected)

    extract_fixture("archive", tmp_path, release)
    extract_fixture("sqlite", tmp_path / "data")
    assert [await count_new_results(output) for output in ("root", "classifier")] == [0, 0]
    archive = ArchiveConfig(data_directory=str(tmp_path / "archive"), retention_days=36_500)
    async with (
        LocalCluster(INVENTORY, ClusterOptions(gateway_clusters=(None,)), tmp_path / "data") as cluster,
        connect(cluster.client_config) as client,
        start_gateway(cluster, tmp_path, archive=archive),
    ):

        async def has_new_results():
            await check_results(client)
            return await count_new_results("root") and await count_new_results("classifier")

        await wait_until(has_new_results)
