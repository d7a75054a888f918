"""Counts the epochs of a cluster in which nothing fails, at 100 ms windows with a 250 ms deadline.

    python -m benchmarks.faults.false_failures {stalls,saturation} [--duration 60] [--seeds 1 2 3]

With `stalls`, each cluster's workers are stopped together at random, like a VM that loses CPU time. With `saturation`,
the workers share one core and are offered more work than it can do. Every result is checked.
"""

import argparse
import asyncio
import contextlib
import json
import math
import os
import random
import signal
import sys
import time
from collections import Counter, defaultdict

from msgspec.structs import replace

import ridethrough
from ridethrough.testbed.cluster import ClusterOptions
from ridethrough.testbed.scenario import ScenarioOptions, ScenarioRun
from ridethrough.testbed.workload import make_grid_workload

WARM_UP_SECONDS = 8
MEDIAN_STALL_SECONDS, STALL_SIGMA = 0.015, 1.1  # log-normal: 1% exceed 0.19 s, and 0.1% exceed 0.45 s
STOLEN_SHARES = (0.02, 0.02, 0.02, 0.1, 0.02, 0.02, 0.02, 0.25, 0.02, 0.4)  # of consecutive clusters


async def stall_processes(process_ids, stolen_share, generator):
    mean_stall = MEDIAN_STALL_SECONDS * math.exp(STALL_SIGMA**2 / 2)
    while True:
        await asyncio.sleep(generator.expovariate(stolen_share / (1 - stolen_share) / mean_stall))
        try:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGSTOP)
            await asyncio.sleep(generator.lognormvariate(math.log(MEDIAN_STALL_SECONDS), STALL_SIGMA))
        finally:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGCONT)


async def run_case(arguments, seed):
    sizes = {"source_count": arguments.operators * 5, "operator_count": arguments.operators}
    sizes |= {"readings_per_second": arguments.operators * 250, "cluster_count": arguments.clusters}
    pipeline, inventory = make_grid_workload(seed, machines=arguments.workers_per_cluster, **sizes)
    sources = tuple(replace(source, rate=50.0) for source in pipeline.sources)
    pipeline = replace(pipeline, window_ms=arguments.window_ms, deadline_ms=arguments.deadline_ms, sources=sources)
    async with contextlib.AsyncExitStack() as stack:
        options = ScenarioOptions(cluster=ClusterOptions(placer_count=3))
        run = await stack.enter_async_context(ScenarioRun(pipeline, inventory, options))
        client = await stack.enter_async_context(ridethrough.connect(run.cluster.client_config))
        await asyncio.sleep(WARM_UP_SECONDS)
        clusters, causes = defaultdict(list), []
        for name, process_id in (await run.cluster.get_process_status()).process_ids.items():
            if name.startswith("worker:"):
                clusters[name.partition("/")[0]].append(process_id)

        async def record_epochs():
            async for record in client.watch_epochs():
                causes.append(record.epoch.cause_kind.value)
                print(f"{time.time() - start_time:.1f} s: {record.epoch.cause:.200}", file=sys.stderr)

        tasks, start_time = [asyncio.create_task(record_epochs())], time.time()
        for index, process_ids in enumerate(clusters.values()):
            if arguments.case == "stalls":
                share, generator = STOLEN_SHARES[index % len(STOLEN_SHARES)], random.Random(f"{seed} {index}")
                tasks.append(asyncio.create_task(stall_processes(process_ids, share, generator)))
            else:
                for process_id in process_ids:
                    os.sched_setaffinity(process_id, sorted(os.sched_getaffinity(0))[:1])
        await asyncio.sleep(arguments.duration)
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        end_time, report = time.time(), await run.check_history()
    points = [point for point in report.series if start_time < point.window_end_ms / 1000 < end_time]
    line = {"seed": seed, "epochs": Counter(causes[1:]), "violations": [item.message for item in report.violations]}
    print(json.dumps(line | {"coverage": round(sum(point.coverage for point in points) / len(points), 3)}), flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("case", choices=("stalls", "saturation"))
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    defaults = {"duration": 60, "clusters": 20, "workers-per-cluster": 2, "operators": 200}
    for name, default in (defaults | {"window-ms": 100, "deadline-ms": 250}).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    arguments = parser.parse_args()
    for seed in arguments.seeds:
        asyncio.run(run_case(arguments, seed))
