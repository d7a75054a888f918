"""Measures how long `send` waits for a claim, and how many epochs claims cause, on a local cluster."""

import argparse
import asyncio
import contextlib
import time

import numpy as np

import ridethrough
from ridethrough.client.connection import Client
from ridethrough.client.producer.api import Producer
from ridethrough.model.inventory import Cluster, Inventory
from ridethrough.model.pipeline import Operator, Output, Pipeline, Source
from ridethrough.testbed.cluster import LocalCluster

LIVE_CALL_COUNT = 50  # each of them takes an epoch


def build_pipeline(source_count: int) -> Pipeline:
    names = tuple(f"sub-{index}" for index in range(source_count))
    return Pipeline(
        name="grid",
        window_ms=1000,
        deadline_ms=1000,
        sources=tuple(Source(name, 1.0) for name in names),
        operators=(Operator("root", "aggregate", 10, sources=names),),
        outputs=(Output("root"),),
    )


async def measure_calls(client: Client, label: str, producer: Producer, source_count: int, call_count: int) -> None:
    first_epoch, start_time, refused_count = (await client.admin.get_status()).epoch, time.monotonic(), 0
    for sources in np.array_split(np.arange(source_count), call_count):
        report = await producer.send(sources, np.full(len(sources), time.time_ns()), np.ones(len(sources)))
        refused_count += report.not_owner
    elapsed_ms = 1000 * (time.monotonic() - start_time)
    await asyncio.sleep(1.5)
    epoch_count = (await client.admin.get_status()).epoch - first_epoch
    print(f"{label:24} {call_count:6} calls {elapsed_ms:8.1f} ms {epoch_count:4} epochs {refused_count:6} not_owner")


async def run_benchmark(source_count: int) -> None:
    clusters = tuple(
        Cluster(name=f"c{index}", machines=1, capacity=100, failure_probability=0.01) for index in range(3)
    )
    async with (
        LocalCluster(Inventory(clusters=clusters)) as cluster,
        ridethrough.connect(cluster.client_config) as client,
    ):
        await client.admin.deploy(build_pipeline(source_count))
        for call_count in (1, source_count):
            async with client.producer("grid") as first, client.producer("grid") as second:
                await measure_calls(client, "unowned", first, source_count, call_count)
                await measure_calls(client, "granted", first, source_count, call_count)
                live_count = source_count if call_count == 1 else LIVE_CALL_COUNT
                await measure_calls(client, "live predecessor", second, live_count, min(call_count, live_count))
            await asyncio.sleep(1.0)
            async with contextlib.AsyncExitStack() as stack:
                crashing = await stack.enter_async_context(ridethrough.connect(cluster.client_config))
                first = await stack.enter_async_context(crashing.producer("grid"))
                await measure_calls(client, "unowned", first, source_count, 1)
                await crashing.close()  # closes its connections without a release
                async with client.producer("grid") as second:
                    await measure_calls(client, "crashed predecessor", second, source_count, call_count)
            await asyncio.sleep(1.0)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sources", type=int, default=2000)
    asyncio.run(run_benchmark(parser.parse_args().sources))
