"""Starts the example pipeline on `Machines`, and checks its results."""

import asyncio
import contextlib
import itertools
import time
from pathlib import Path

import msgspec

import ridethrough

EXAMPLE = ridethrough.load_pipeline(Path(__file__).parents[2] / "examples/small-grid/pipeline.yaml")
PIPELINE = msgspec.structs.replace(
    EXAMPLE, sources=tuple(msgspec.structs.replace(source, rate=None) for source in EXAMPLE.sources)
)


async def start_cluster(machines):
    report = machines.configure_hosts()
    await machines.install_hosts(report.hosts, "--bootstrap")
    async with ridethrough.connect(machines.get_client_path()) as client:
        await client.admin.deploy(PIPELINE)
    return report


@contextlib.asynccontextmanager
async def require_complete_results(machines):
    """Produce and subscribe with the current client files. Every window must be complete until the block has ended."""
    results, count = [], len(PIPELINE.sources)

    async def send_readings(producer):
        # The timestamps follow a schedule, because this process also starts the servers. A jump would lose its window.
        for timestamp_ns in itertools.count(time.time_ns(), 50_000_000):
            await asyncio.sleep((timestamp_ns - time.time_ns()) / 1e9)
            await producer.send(range(count), [timestamp_ns] * count, [2.0] * count)

    async def collect_results(reader):
        async for result in reader.subscribe("grid", "root"):
            results.append(result)

    async def wait_for_new_window():
        start_ms = time.time() * 1000
        async with asyncio.timeout(20):
            while not results or results[-1].window_end_ms < start_ms:
                await asyncio.sleep(0.05)

    async with (
        ridethrough.connect(machines.get_client_path("reader")) as reader,
        ridethrough.connect(machines.get_client_path("producer")) as writer,
        writer.producer("grid") as producer,
        asyncio.TaskGroup() as group,
    ):
        tasks = [group.create_task(send_readings(producer)), group.create_task(collect_results(reader))]
        await wait_for_new_window()
        del results[:-1]  # from an earlier producer; the window in which a producer starts is never covered
        yield results
        await wait_for_new_window()
        for task in tasks:
            task.cancel()
    assert {(result.coverage, result.metrics["value"].total) for result in results} == {(1.0, 2.0 * count)}
    assert [result.window_start_ms for result in results[1:]] == [result.window_end_ms for result in results[:-1]]
    assert all(result.on_time for result in results)
