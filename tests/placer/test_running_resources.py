"""Measured demands on real processes."""

import asyncio
import shutil
import time
from collections import Counter

import aiohttp
import pytest
from msgspec.structs import replace

import ridethrough
from ridethrough.model.documents.writing import write_document
from ridethrough.model.pipeline import Operator, Output
from ridethrough.testbed.cluster import LocalCluster
from tests.client.test_running_cluster import run_command
from tests.pipelines import make_inventory, make_pipeline
from tests.placer import heavy_kinds

pytestmark = pytest.mark.cluster

CPU_SECONDS = 0.05


def make_models(declared_cpu):
    pipeline, parameters = make_pipeline(1, 1), {"cpu_seconds": CPU_SECONDS}
    models = [
        Operator(f"model-{index}", "busy", {"cpu": declared_cpu}, inputs=("leaf-0",), parameters=parameters)
        for index in range(4)
    ]
    return replace(
        pipeline, operators=(pipeline.operators[0], *models), outputs=tuple(Output(item.name) for item in models)
    )


async def send_readings(client):
    async with client.producer("grid") as producer:
        while True:
            await producer.send([0], [time.time_ns()], [1.0])
            await asyncio.sleep(0.1)


async def wait_for_status(client, is_expected):
    async with asyncio.timeout(60):
        while not is_expected(status := await client.admin.get_status()):
            await asyncio.sleep(0.5)
    return status


async def test_understated_operators_are_shown_and_spread_with_their_state_and_then_shed(tmp_path, monkeypatch):
    shutil.copy(heavy_kinds.__file__, tmp_path)
    (tmp_path / "busy-1.dist-info").mkdir()
    (tmp_path / "busy-1.dist-info" / "entry_points.txt").write_text(
        "[ridethrough.operators]\nbusy = heavy_kinds:BusyCounter"
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    inventory = make_inventory(4, machines=1, capacity={"units": 100, "cpu": 1.8 * CPU_SECONDS})
    write_document(make_models(CPU_SECONDS / 5), tmp_path / "pipeline.json")
    async with LocalCluster(inventory) as cluster, ridethrough.connect(cluster.client_config) as client:
        with pytest.raises(ridethrough.PlacementRefusedError, match=r"needs 0\.18 cpu, which no live machine"):
            await client.admin.deploy(make_models(0.18))
        await client.admin.deploy(make_models(CPU_SECONDS / 5))
        sender = asyncio.create_task(send_readings(client))
        assignments = (await client.admin.get_status()).pipelines["grid"].assignments
        assert len(set(assignments.values())) <= 2  # two models really overload a machine

        def is_spread(status):
            assignments = status.pipelines["grid"].assignments
            return max(Counter(assignments[f"model-{index}"] for index in range(4)).values()) == 1

        await wait_for_status(client, is_spread)
        for index in range(4):
            result = await anext(client.subscribe("grid", f"model-{index}"))
            assert not result.state.restarted and result.payload >= 3

        def is_measured(status):
            amounts = [item.measured for item in status.measured_demands if item.resource == "cpu"]
            return amounts == pytest.approx([CPU_SECONDS] * 4, rel=0.3)

        await wait_for_status(client, is_measured)
        for arguments in (["status"], ["deploy", tmp_path / "pipeline.json", "--dry-run"]):
            assert "grid/model-0: cpu declared 0.01, measured 0.0" in (await run_command(cluster, *arguments))[1]
        config = cluster.client_config
        headers = {"Authorization": f"Bearer {config.token}"}
        async with aiohttp.request("GET", f"{config.placers[0].url}/metrics", headers=headers) as response:
            assert 'operator_resource{operator="model-0",pipeline="grid",quantity="measured"' in await response.text()
        await cluster.inject_fault("crash", "worker:c3/0")
        status = await wait_for_status(client, lambda status: status.clusters["c3"].state == "down")
        assert len(status.pipelines["grid"].shed) == 1
        sender.cancel()
