"""An estimate on a running cluster, through an outage of sources and the loss of its own power domain."""

import asyncio
import time

import msgspec
import numpy as np
import pytest

import ridethrough
from ridethrough.model.inventory import Cluster, FailureDomain, Inventory
from ridethrough.model.pipeline import Analytic, Operator, Output, Pipeline, Source
from ridethrough.testbed.cluster import ClusterOptions, LocalCluster
from tests.polling import wait_until

pytestmark = pytest.mark.cluster

WINDOW_MS = 200
LEVELS = np.array([10.0, 40, 0, -25, 300, 15, 80, 5, -60, 120, 35, 20])
SILENT = [2, 3, 4]
DOMAINS = ("power-0", "power-1", "power-2")
INVENTORY = Inventory(
    failure_domains=tuple(FailureDomain(name=name, kind="power", failure_probability=0.01) for name in DOMAINS),
    clusters=tuple(
        Cluster(name=f"on-{name}", machines=1, capacity=1000, failure_probability=0.01, domains=(name,))
        for name in DOMAINS
    ),
)
LEAVES = [Operator(f"leaf-{i}", "aggregate", 10, tuple(f"s{j}" for j in range(4 * i, 4 * i + 4))) for i in range(3)]
PIPELINE = Pipeline(
    name="grid",
    window_ms=WINDOW_MS,
    deadline_ms=1000,
    sources=tuple(Source(f"s{index}") for index in range(len(LEVELS))),
    operators=(*LEAVES, Operator("root", "aggregate", 10, inputs=tuple(leaf.name for leaf in LEAVES))),
    outputs=(Output("root"),),
    analytics=(Analytic("load", "estimate", "root"),),
)


def compute_values(window):
    return LEVELS * (1 + 0.3 * np.sin(window / 7))


async def send_readings(producer, is_sending):
    while True:
        window = int(time.time() * 1000) // WINDOW_MS
        sources = is_sending.nonzero()[0]
        await producer.send(sources, np.full(len(sources), window * WINDOW_MS * 10**6), compute_values(window)[sources])
        await asyncio.sleep((window + 1) * WINDOW_MS / 1000 - time.time() + 0.001)
        await producer.advance_watermark((window + 1) * WINDOW_MS * 10**6)


async def test_an_estimate_keeps_its_basis_through_the_loss_of_its_domain():
    results, is_sending = [], np.arange(len(LEVELS)) != SILENT[0]

    async def collect_results(client):
        async for result in client.subscribe("grid", "load"):
            results.append(result)

    async def wait_for_results(predicate):
        await wait_until(lambda: len(results) >= 5 and all(map(predicate, results[-5:])), lambda: results[-5:], 20)

    options = ClusterOptions(placer_count=3)
    async with LocalCluster(INVENTORY, options) as cluster, ridethrough.connect(cluster.client_config) as client:
        report = await client.admin.deploy(PIPELINE)
        assert "grid/load" in report.added
        async with client.producer("grid") as producer, asyncio.TaskGroup() as group:
            tasks = [group.create_task(item) for item in (collect_results(client), send_readings(producer, is_sending))]
            await wait_for_results(lambda result: len(result.covered) == 11)
            assert all(result.payload["total"] is None for result in results)
            is_sending[:] = True
            await wait_for_results(lambda result: result.coverage == 1)
            is_sending[SILENT] = False
            await wait_for_results(lambda result: len(result.covered) == 9 and not result.provisional)
            first_index, failed = len(results) - 5, results[-1].cluster
            await cluster.inject_fault("crash", failed.removeprefix("on-"))
            await wait_for_results(lambda result: len(result.covered) == 9 and result.cluster != failed)
            update = msgspec.structs.replace(PIPELINE, analytics=(Analytic("load", "estimate", "root", weight=2),))
            assert "grid: analytics" in (await client.admin.deploy(update, dry_run=True)).changed
            for task in tasks:
                task.cancel()

    estimated = [result for result in results[first_index:] if result.covered]
    assert len({result.state.start_ms for result in estimated}) == 1
    for result in estimated:
        values, payload = compute_values(result.window_start_ms // WINDOW_MS), result.payload
        assert payload["measured_total"] == pytest.approx(values[list(result.covered)].sum())
        assert payload["low"] <= values.sum() <= payload["high"] < payload["low"] + 0.01 * values.sum()
