"""A region that is cut off together with its producer and its subscriber."""

import asyncio
import subprocess
import sys
import time

import numpy as np
import pytest
from msgspec.structs import replace

import ridethrough
from ridethrough.model.documents.loading import load_pipeline
from ridethrough.model.inventory import Cluster, FailureDomain, Inventory
from ridethrough.testbed.cluster import ClusterOptions, LocalCluster
from ridethrough.testbed.timeline import sleep_until

pytestmark = pytest.mark.cluster

REGIONS = ("north", "south", "west")
SOURCE_COUNT = 40  # in each region
CUT_SECONDS = 12  # exceeds the timeouts of connections and of subscriptions
HEAL_SECONDS = 8
INVENTORY = Inventory(
    # The north is the least reliable, so an unrestricted placement avoids it.
    failure_domains=tuple(
        FailureDomain(name=name, kind="region", failure_probability=0.05 if name == "north" else 0.001)
        for name in REGIONS
    ),
    clusters=tuple(
        Cluster(name=f"{name}-{index}", machines=1, capacity=10**6, failure_probability=0.001, domains=(name,))
        for name in REGIONS
        for index in range(2)
    ),
)


def build_pipeline(directory, is_restricted):
    rows = [f"{region}-{index},{region},{index % 2},1" for region in REGIONS for index in range(SOURCE_COUNT)]
    (directory / "table.csv").write_text("\n".join(["name,region,district,rate", *rows]))
    command = [sys.executable, "-m", "ridethrough", "build-pipeline", "table.csv", "-o", "pipeline.yaml"]
    subprocess.run([*command, "--output-level", "region"], cwd=directory, check=True)
    pipeline = load_pipeline(directory / "pipeline.yaml")
    operators = tuple(
        replace(operator, allowed=tuple(region for region in REGIONS if f"-{region}" in operator.name) or None)
        for operator in pipeline.operators
    )
    return replace(pipeline, operators=operators) if is_restricted else pipeline


async def send_readings(client, pipeline):
    """Send one reading for each source of the north in each second, with the second as its value."""
    sources = np.array([index for index, source in enumerate(pipeline.sources) if source.name.startswith("north")])
    async with client.producer(pipeline.name) as producer:
        while True:
            window = int(time.time()) + 1
            await sleep_until(window)
            await producer.advance_watermark(window * 10**9)
            await producer.send(sources, np.full(SOURCE_COUNT, window * 10**9), np.full(SOURCE_COUNT, float(window)))


async def record_results(client, pipeline, results):
    async for result in client.subscribe(pipeline.name, "region-north"):
        results.append(result)


@pytest.mark.parametrize("is_restricted", [True, False])
async def test_a_cut_off_region_keeps_its_own_result_only_if_its_operators_are_restricted(tmp_path, is_restricted):
    pipeline, results = build_pipeline(tmp_path, is_restricted), []
    async with (
        LocalCluster(INVENTORY, ClusterOptions(placer_count=3)) as cluster,
        ridethrough.connect(cluster.client_config) as client,
        asyncio.TaskGroup() as group,
    ):
        await client.admin.deploy(pipeline)
        tasks = [group.create_task(send_readings(client, pipeline))]
        tasks.append(group.create_task(record_results(client, pipeline, results)))
        async with asyncio.timeout(60):
            while not results:
                await asyncio.sleep(0.1)
        cut_window = int(time.time()) + 1
        await sleep_until(cut_window + 0.5)
        await cluster.inject_fault("partition", "north", "client:all")
        await sleep_until(cut_window + 0.5 + CUT_SECONDS)
        await cluster.inject_fault("heal", "north", "client:all")
        await sleep_until(cut_window + CUT_SECONDS + HEAL_SECONDS + 1)
        for task in tasks:
            task.cancel()
        print(*await client.admin.get_history(), sep="\n")
    assert all(item.metrics["value"].sum == len(item.covered) * item.window_start_ms / 1000 for item in results)
    complete = {
        item.window_start_ms // 1000 - cut_window for item in results if item.coverage == 1 and item.latency_ms <= 1000
    }
    missed = set(range(CUT_SECONDS + HEAL_SECONDS)) - complete
    assert not missed if is_restricted else missed >= set(range(CUT_SECONDS - 1))
