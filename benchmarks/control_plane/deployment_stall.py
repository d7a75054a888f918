"""Measures the longest stall of any placer's event loop while a pipeline is deployed, updated and undeployed.

    python -m benchmarks.control_plane.deployment_stall [--scale N]

Scale 1 has 3,000 operators and 40,000 sources, on 10 workers and 3 placers without load. A stall is bounded by the
longest response time of `/healthz`, which is requested from each placer every 5 ms.
"""

import argparse
import asyncio
import gc
import io
import json
import time

import aiohttp
import msgspec
import psutil

from ridethrough.testbed.cluster import ClusterOptions, LocalCluster
from ridethrough.testbed.workload import make_grid_workload

POLL_INTERVAL = 0.005
SETTLE_SECONDS = 8


async def measure_longest_response(session, url, stop):
    longest = 0.0
    while not stop.is_set():
        start = time.monotonic()
        async with session.get(f"{url}/healthz") as response:
            await response.read()
        longest = max(longest, time.monotonic() - start)
        await asyncio.sleep(POLL_INTERVAL)
    return round(longest * 1000)


async def measure_change(cluster, session, method, path, body):
    urls, stop = [placer.url for placer in cluster.client_config.placers], asyncio.Event()
    polls = asyncio.gather(*(measure_longest_response(session, url, stop) for url in urls))
    start = time.monotonic()
    async with session.request(method, urls[0] + path, data=io.BytesIO(body)) as response:
        content = await response.text()
    row = {"seconds": round(time.monotonic() - start, 2)} | ({} if response.ok else {"error": content})
    await asyncio.sleep(SETTLE_SECONDS)
    stop.set()
    row["longest_stall_ms"] = await polls
    process_ids = (await cluster.get_process_status()).process_ids
    placers = [psutil.Process(process_ids[f"placer:{index}"]) for index in range(len(urls))]
    return row | {"placer_rss_mb": [placer.memory_info().rss // 10**6 for placer in placers]}


async def run_benchmark(scale):
    pipeline, inventory = make_grid_workload(
        source_count=40_000 * scale, operator_count=3_000 * scale, cluster_count=10, utilization=0.5
    )
    update = msgspec.structs.replace(pipeline, min_completeness=0.5)
    changes = {
        "deploy": ("POST", "/v1/pipelines", msgspec.json.encode(pipeline)),
        "update": ("POST", "/v1/pipelines", msgspec.json.encode(update)),
        "undeploy": ("DELETE", f"/v1/pipelines/{pipeline.name}", b""),
    }
    gc.freeze()  # a collection in this process would count as a stall
    async with LocalCluster(inventory, ClusterOptions(placer_count=3, workers_per_cluster=1)) as cluster:
        await asyncio.sleep(3)  # a placer refuses changes until it has heard the workers
        async with aiohttp.ClientSession(headers={"Authorization": f"Bearer {cluster.client_config.token}"}) as session:
            for name, request in changes.items():
                print(json.dumps({"change": name} | await measure_change(cluster, session, *request)), flush=True)
        await cluster.check_processes()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=int, default=10)
    asyncio.run(run_benchmark(parser.parse_args().scale))
