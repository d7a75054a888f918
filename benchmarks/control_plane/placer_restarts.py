"""Times a repair that needs restarted placers: from their restart until its commit.

    python -m benchmarks.control_plane.placer_restarts

Each trial crashes some of five placers together with one cluster, and restarts some of them after a random delay.
"""

import argparse
import asyncio
import contextlib
import json
import math
import random
import statistics
import time
from typing import NamedTuple

import ridethrough
from ridethrough.testbed.cluster import ClusterOptions, LocalCluster
from ridethrough.testbed.workload import make_grid_workload

REPAIR_TIMEOUT = 60.0
SETTLING_SECONDS = 2.0


class Case(NamedTuple):
    crashed_count: int
    restarted_count: int
    interruption_seconds: float | None = None  # the restarted placers crash after this time, and restart again


CASES = {
    "5 crash, 5 restart": Case(5, 5),
    "5 crash, 3 restart": Case(5, 3),
    "3 crash, 3 restart": Case(3, 3),
    "3 crash, 1 restarts": Case(3, 1),
    "3 crash, 1 restarts twice": Case(3, 1, 3.0),
}


def read_commit_time(cluster: LocalCluster, number: int) -> float:
    """Return the time at which a placer logged the commit of epoch `number`."""
    lines = [
        line for path in cluster.directory.logs_path.glob("placer-*.log") for line in path.read_text().splitlines()
    ]
    entries = [json.loads(line) for line in lines if '"committed an epoch"' in line]
    return min((entry["time"] for entry in entries if entry["epoch"] == number), default=math.inf)


async def measure_repair(cluster: LocalCluster, client, case: Case, workers: list[str], generator) -> float:
    placers = [f"placer:{index}" for index in generator.sample(range(5), case.crashed_count)]
    restarted = placers[: case.restarted_count]
    await cluster.inject_fault("crash", *placers, *workers)
    await asyncio.sleep(generator.uniform(2, 3))  # the reconnection backoffs reach their maximum
    if case.interruption_seconds is not None:
        await cluster.inject_fault("restart", *restarted)
        await asyncio.sleep(case.interruption_seconds)
        await cluster.inject_fault("crash", *restarted)
        await asyncio.sleep(generator.uniform(2, 3))
    start_time = (await cluster.inject_fault("restart", *restarted)).time
    async with asyncio.timeout(REPAIR_TIMEOUT), contextlib.aclosing(client.watch_epochs()) as records:
        async for record in records:
            if (removed_count := (record.epoch.incarnations == 0).sum()) >= len(workers):
                break
    seen_time = time.time()  # a commit whose response timed out is not logged
    if removed_count != len(workers):
        raise RuntimeError(f"{case}: {removed_count} workers were removed, but {len(workers)} crashed")
    await cluster.inject_fault("restart", *placers[case.restarted_count :], *workers)
    await cluster.wait_until_ready()
    await asyncio.sleep(SETTLING_SECONDS)
    return min(seen_time, read_commit_time(cluster, record.epoch.number)) - start_time


async def run_benchmark(arguments: argparse.Namespace) -> dict[str, list[float]]:
    pipeline, inventory = make_grid_workload(arguments.seed, machines=arguments.workers_per_cluster)
    generator = random.Random(arguments.seed)
    durations: dict[str, list[float]] = {name: [] for name in CASES}
    async with (
        LocalCluster(inventory, ClusterOptions(placer_count=5)) as cluster,
        ridethrough.connect(cluster.client_config) as client,
    ):
        await client.admin.deploy(pipeline)
        await asyncio.sleep(SETTLING_SECONDS)
        for _ in range(arguments.rounds):
            for name, case in CASES.items():
                target = generator.choice(inventory.clusters)
                workers = [f"worker:{target.name}/{index}" for index in range(target.machines)]
                durations[name].append(await measure_repair(cluster, client, case, workers, generator))
    return durations


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--workers-per-cluster", type=int, default=1)
    for name, seconds in asyncio.run(run_benchmark(parser.parse_args())).items():
        summary = {"median": round(statistics.median(seconds), 2), "seconds": [round(item, 2) for item in seconds]}
        print(json.dumps({"case": name, **summary}))


if __name__ == "__main__":
    main()
