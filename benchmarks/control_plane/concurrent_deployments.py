"""Deploys many small pipelines concurrently, each from its own client, and prints the latencies as JSON.

    python -m benchmarks.control_plane.concurrent_deployments [--pipelines 200] [--concurrency 50] [--placers 3]

Exits with 1 unless every deployment succeeds within 5 s and is in the final status.
"""

import argparse
import asyncio
import json
import statistics
import time

from msgspec.structs import replace

import ridethrough
from ridethrough.model.errors import RidethroughError
from ridethrough.model.inventory import Cluster, FailureDomain, Inventory
from ridethrough.model.pipeline import Operator, Output, Pipeline, Source
from ridethrough.testbed.cluster import ClusterOptions, LocalCluster

TARGET_SECONDS = 5.0
INVENTORY = Inventory(
    failure_domains=tuple(FailureDomain(name=f"power-{index}", failure_probability=0.002) for index in range(5)),
    clusters=tuple(
        Cluster(
            name=f"c{index}",
            machines=1,
            capacity=1500,
            failure_probability=0.002 * (index + 1),
            domains=(f"power-{index % 5}",),
        )
        for index in range(15)
    ),
)
LEAVES = tuple(Operator(f"leaf-{index}", "aggregate", 5 + 3 * index, sources=(f"sub-{index}",)) for index in range(4))
PIPELINE = Pipeline(
    name="feeder",
    window_ms=1000,
    deadline_ms=1000,
    sources=tuple(Source(f"sub-{index}", 1.0 + index) for index in range(4)),
    operators=(*LEAVES, Operator("root", "aggregate", 10, inputs=tuple(leaf.name for leaf in LEAVES))),
    outputs=(Output("root"),),
)


async def run_benchmark(arguments: argparse.Namespace) -> bool:
    async def deploy_pipeline(name: str) -> None:
        async with semaphore, ridethrough.connect(cluster.client_config) as client:
            start_time = time.monotonic()
            try:
                epochs.add((await client.admin.deploy(replace(PIPELINE, name=name))).epoch)
            except RidethroughError as error:
                errors.append(str(error))
            latencies.append(time.monotonic() - start_time)

    semaphore, latencies, errors, epochs = asyncio.Semaphore(arguments.concurrency), [], [], set()
    names = [f"feeder-{index}" for index in range(arguments.pipelines)]
    async with LocalCluster(INVENTORY, ClusterOptions(placer_count=arguments.placers)) as cluster:
        await asyncio.gather(*map(deploy_pipeline, names))
        async with ridethrough.connect(cluster.client_config) as client:
            missing_count = len(set(names) - (await client.admin.get_status()).pipelines.keys())
    report = {
        "failed_count": len(errors),
        "missing_count": missing_count,
        "epoch_count": len(epochs),
        "median_seconds": round(statistics.median(latencies), 2),
        "max_seconds": round(max(latencies), 2),
        "errors": sorted(set(errors)),
    }
    print(json.dumps(report))
    return not errors and not missing_count and max(latencies) <= TARGET_SECONDS


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pipelines", type=int, default=200)
    parser.add_argument("--concurrency", type=int, default=50)
    parser.add_argument("--placers", type=int, default=3)
    raise SystemExit(0 if asyncio.run(run_benchmark(parser.parse_args())) else 1)
