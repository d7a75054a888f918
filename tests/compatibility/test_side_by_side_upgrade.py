"""The upgrade of docs/deployment.md. `RIDETHROUGH_PREVIOUS_COMMAND` may name an earlier release for the first fleet."""

import asyncio
import contextlib
import json
import os
import shlex
import sys
import time
import tomllib

import aiohttp
import msgspec
import pytest

from tests.gateway.processes import GatewayProcess
from tests.polling import wait_until

pytestmark = pytest.mark.cluster

COMMAND = [sys.executable, "-m", "ridethrough"]
PREVIOUS_COMMAND = shlex.split(os.environ.get("RIDETHROUGH_PREVIOUS_COMMAND", "")) or COMMAND
STEP_NS, STEPS_PER_WINDOW = 10**8, 10
SOURCES = [f"sub-{index}" for index in range(4)]
PIPELINE = {
    "name": "grid",
    "window_ms": 1000,
    "deadline_ms": 3000,
    "sources": [{"name": name} for name in SOURCES],
    "operators": [{"name": "root", "kind": "aggregate", "demand": 1, "sources": SOURCES}],
    "outputs": [{"operator": "root"}],
}
INVENTORY = {"clusters": [{"name": "c0", "machines": 2, "capacity": 10, "failure_probability": 0.01}]}


async def run_command(*arguments):
    process = await asyncio.create_subprocess_exec(*arguments)
    assert await process.wait() == 0


async def send_readings(gateway):
    """Every fleet receives the same readings, whose value is their window's start in seconds modulo 1,000."""
    step = time.time_ns() // STEP_NS
    while True:
        await asyncio.sleep(step * STEP_NS / 1e9 - time.time())
        fields = {"timestamp_ns": step * STEP_NS, "value": step // STEPS_PER_WINDOW % 1000}
        body = "\n".join(json.dumps({"source": name, **fields}) for name in SOURCES)
        await gateway.send_request("POST", "/v1/pipelines/grid/readings", body)
        step += 1


async def collect_results(gateway, results):
    async with gateway.open_stream("grid") as events:
        async for kind, _, result in events:
            if kind == "result":
                results[result["window_start_ms"] // 1000] = result


@contextlib.asynccontextmanager
async def run_fleet(command, directory):
    """Start a fleet with a sender and a reader, and yield its results by window."""
    data_directory, results = directory / "data", {}
    directory.mkdir()
    for name, document in (("inventory", INVENTORY), ("pipeline", PIPELINE)):
        (directory / f"{name}.json").write_bytes(msgspec.json.encode(document))
    options = ("--data-dir", data_directory)
    await run_command(*command, "up", directory / "inventory.json", *options, "--gateway", "c0", "--detach")
    try:
        await run_command(*command, "deploy", directory / "pipeline.json", "--config", data_directory / "client.toml")
        address = tomllib.loads(next(data_directory.rglob("gateway-0.toml")).read_text())["listen"]
        token = tomllib.loads((data_directory / "client.toml").read_text())["token"]
        headers = {"Authorization": f"Bearer {token}"}
        async with aiohttp.ClientSession(f"http://{address}", headers=headers) as session, asyncio.TaskGroup() as group:
            gateway = GatewayProcess(None, session, address)
            tasks = group.create_task(send_readings(gateway)), group.create_task(collect_results(gateway, results))
            yield results
            for task in tasks:
                task.cancel()
    finally:
        await run_command(*command, "down", *options)


async def test_two_fleets_side_by_side_lose_no_window(tmp_path):
    async with contextlib.AsyncExitStack() as old_fleet:
        old_results = await old_fleet.enter_async_context(run_fleet(PREVIOUS_COMMAND, tmp_path / "old"))
        await wait_until(lambda: len(old_results) >= 2)
        async with run_fleet(COMMAND, tmp_path / "new") as new_results:
            await wait_until(lambda: old_results.keys() & new_results.keys())
            await old_fleet.aclose()
            await wait_until(lambda: max(new_results) >= max(old_results) + 3)
    results = new_results | old_results
    assert sorted(results) == list(range(min(results), max(results) + 1))
    for window, result in (*old_results.items(), *new_results.items()):
        count = STEPS_PER_WINDOW * len(SOURCES)
        assert (result["coverage"], result["metrics"]["value"]["sum"]) == (1, count * (window % 1000))
