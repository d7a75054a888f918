"""Measures what a crash of the root's power domain costs many subscribers, each with a client of its own.

Run it as `python -m benchmarks.faults.many_subscribers`. The testbed checks its own subscriber's results against the
readings. All further complete results of one window must be equal.
"""

import argparse
import asyncio
import multiprocessing
import resource
import sys
import time
from concurrent.futures import ProcessPoolExecutor

import numpy as np
import uvloop

import ridethrough
from benchmarks.main_job.workloads import WORKLOADS
from ridethrough.model.scenario import Action, TimelineEvent
from ridethrough.testbed.cluster import ClusterOptions
from ridethrough.testbed.scenario import ScenarioOptions, ScenarioRun

START_SECONDS, BASELINE_SECONDS, OUTAGE_SECONDS = 15, 5, 8


def record_results(config_path, pipeline_name, subscriber_count, end_time):
    """Return each result's window end, on-time coverage, latency and reading count."""

    async def subscribe(delay):
        await asyncio.sleep(delay)
        async with ridethrough.connect(config_path) as client:
            async for result in client.subscribe(pipeline_name, "root"):
                count = sum(statistics.count for statistics in result.metrics.values())
                rows.append((result.window_end_ms / 1000, result.coverage * result.on_time, result.latency_ms, count))

    async def run_subscribers():
        delays = np.linspace(0, START_SECONDS / 2, subscriber_count)
        tasks = [asyncio.create_task(subscribe(delay)) for delay in delays]
        for task in (await asyncio.wait(tasks, timeout=end_time - time.time()))[0]:
            task.result()

    rows = []
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    uvloop.run(run_subscribers())
    return rows


async def run_benchmark(arguments):
    pipeline, inventory = WORKLOADS[arguments.workload](arguments.seed)
    options = ScenarioOptions(cluster=ClusterOptions(placer_count=5, workers_per_cluster=1, tls=arguments.tls))
    async with ScenarioRun(pipeline, inventory, options) as run:
        crash_time = int(time.time()) + START_SECONDS + BASELINE_SECONDS
        config_path, count = run.cluster.directory.client_config_path, arguments.subscribers // arguments.processes
        values = config_path, pipeline.name, count, crash_time + OUTAGE_SECONDS + 2
        with ProcessPoolExecutor(arguments.processes, multiprocessing.get_context("spawn")) as pool:
            futures = [asyncio.wrap_future(pool.submit(record_results, *values)) for _ in range(arguments.processes)]
            await asyncio.sleep(crash_time - 0.5 - time.time())
            await run.apply_events(TimelineEvent(0, Action.CRASH, targets=("root:power",), phase=0.95))
            ends, coverages, latencies, counts = np.concatenate(await asyncio.gather(*futures)).T
        report = await run.check_history()
    phases = {"before": (-BASELINE_SECONDS - 1, -1), "crash": (-1, OUTAGE_SECONDS)}
    for name, (start, stop) in phases.items():
        is_inside = (ends > crash_time + start) & (ends <= crash_time + stop)
        covered_seconds = coverages[is_inside].sum() / (count * arguments.processes) * pipeline.window_ms / 1000
        percentiles = np.percentile(latencies[is_inside], [50, 99, 100]).round() if is_inside.any() else "none"
        print(f"{name}: mean LCS {stop - start - covered_seconds:.3f}; latency in ms (p50, p99, max) {percentiles}")
    differing_count = sum(len(set(counts[(ends == end) & (coverages == 1)])) > 1 for end in set(ends))
    print(f"{len(report.epochs)} epochs, {len(report.violations)} violations, {differing_count} differing windows")
    return bool(report.violations or differing_count)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workload", choices=WORKLOADS, default="reference")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--subscribers", type=int, default=1000)
    parser.add_argument("--processes", type=int, default=20, help="each emulates many hosts")
    parser.add_argument("--tls", action="store_true")
    sys.exit(asyncio.run(run_benchmark(parser.parse_args())))
