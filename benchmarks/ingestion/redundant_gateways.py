"""Measures lost coverage-seconds (LCS) when one of two gateways fails together with the root's power domain.

The reference workload is posted to both gateways as Arrow. The gateways take turns to fail, so each one must carry the
whole load alone after its own recovery. Every result is checked.

    python -m benchmarks.ingestion.redundant_gateways [--workers-per-cluster 20] [--actions crash pause partition]
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import multiprocessing
import statistics
import sys
import time
from collections import Counter

import ridethrough
from benchmarks.ingestion.gateway_load import ResultLog, Traffic, read_scheduling_ms, run_senders
from ridethrough.testbed.cluster import ClusterOptions, LocalCluster
from ridethrough.testbed.hosting.topology import NodeKind
from ridethrough.testbed.load.model import LoadModel, PipelineIndex
from ridethrough.testbed.load.profile import LoadProfile
from ridethrough.testbed.workload import make_grid_workload

UNDO_ACTIONS = {"crash": "restart", "pause": "resume", "partition": "heal"}
RESTORED_WINDOW_COUNT = 10  # a measurement ends after this many complete windows
MAX_WINDOW_COUNT = 60


async def measure_fault(cluster, client, log, pipeline, action, phase_ms, gateway):
    status = await client.admin.get_status()
    root_cluster = status.pipelines[pipeline.name].assignments["root"]
    [domain] = (name for name in status.clusters[root_cluster].domains if name.startswith("power"))
    await asyncio.sleep((phase_ms / 1000 - time.time()) % 1)
    start = int(time.time()) - 1  # the first window that is not yet due
    await cluster.inject_fault(action, domain, gateway)
    stop = start + 2 + RESTORED_WINDOW_COUNT
    while await log.measure_loss(range(stop - RESTORED_WINDOW_COUNT, stop)) and stop < start + MAX_WINDOW_COUNT:
        stop += 1
    await cluster.inject_fault(UNDO_ACTIONS[action], domain, gateway)
    await cluster.wait_until_ready()
    await log.wait_for_full_coverage(window_count=5)
    latencies = [log.results[window].latency_ms for window in range(start, stop) if window in log.results]
    return {
        "action": action,
        "targets": [domain, gateway],
        "phase_ms": phase_ms,
        "lcs": round(await log.measure_loss(range(start, stop)), 6),
        "lcs_of_return": round(await log.measure_loss(range(stop, int(time.time()) - 1)), 6),
        "max_latency_ms": round(max(latencies, default=0)),
    }


async def sample_scheduling(cluster, samples):
    """Record, by window, the milliseconds for which each gateway and sender ran, and waited for a core."""
    totals = {}
    while True:
        await asyncio.sleep(1 - time.time() % 1)
        nodes = (await cluster.get_process_status()).process_ids
        process_ids = {name: process_id for name, process_id in nodes.items() if name.startswith("gateway")}
        process_ids |= {f"sender:{child.pid}": child.pid for child in multiprocessing.active_children()}
        sample = samples.setdefault(round(time.time()) - 1, {})
        for name, process_id in process_ids.items():
            with contextlib.suppress(OSError):  # the process was just killed
                current = read_scheduling_ms(process_id)
                sample.setdefault(
                    name, [new - old for new, old in zip(current, totals.get(process_id, current), strict=True)]
                )
                totals[process_id] = current


def print_lossy_windows(log, first_window, scheduling):
    """Show whether a loss coincides with an overloaded machine."""
    for window in range(first_window, max(log.results)):
        if (result := log.results.get(window)) is None:
            description = "no result"
        elif result.coverage < 1 or not result.on_time:
            reasons = dict(Counter(result.missing_reasons.values()))
            description = f"epoch {result.epoch}, {result.latency_ms:.0f} ms, missing {reasons}"
        else:
            continue
        print(f"window {window}: {description}; ms running and waiting: {scheduling.get(window)}", file=sys.stderr)


async def run_benchmark(arguments):
    pipeline, inventory = make_grid_workload(arguments.seed, readings_per_second=arguments.rate)
    model = LoadModel(PipelineIndex(pipeline), LoadProfile(seed=arguments.seed))
    traffic = Traffic("http", "arrow-dictionary", arguments.rate, 50_000)
    options = ClusterOptions(
        placer_count=5, workers_per_cluster=arguments.workers_per_cluster, gateway_clusters=(None, None)
    )
    rows = []
    async with (
        LocalCluster(inventory, options, arguments.data_dir) as cluster,
        ridethrough.connect(cluster.client_config) as client,
    ):
        await client.admin.deploy(pipeline)
        gateways = cluster.topology.list_nodes(NodeKind.GATEWAY)
        addresses = [cluster.topology.get_address(node, "http") for node in gateways]
        with (
            run_senders(model, traffic, addresses, cluster.client_config.token),
            contextlib.closing(ResultLog(client, model, traffic)) as log,
        ):
            await log.wait_for_full_coverage(window_count=5)
            first_window, scheduling = max(log.results), {}
            sampler = asyncio.create_task(sample_scheduling(cluster, scheduling))
            for index, (action, phase_ms) in enumerate(itertools.product(arguments.actions, arguments.phases)):
                rows.append(
                    await measure_fault(cluster, client, log, pipeline, action, phase_ms, gateways[index % 2].name)
                )
                print(json.dumps(rows[-1]), flush=True)
            sampler.cancel()
    summary = {
        "worker_count": len(cluster.topology.list_nodes(NodeKind.WORKER)),
        "median_lcs": statistics.median(row["lcs"] for row in rows),
        "max_lcs": max(row["lcs"] for row in rows),
        "checked_results": len(log.results),
        "wrong_results": log.count_wrong_results(),
    }
    print_lossy_windows(log, first_window, scheduling)
    print(json.dumps(summary))
    return summary["wrong_results"] > 0


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers-per-cluster", type=int, default=1)
    parser.add_argument("--actions", nargs="+", choices=list(UNDO_ACTIONS), default=list(UNDO_ACTIONS))
    parser.add_argument("--phases", nargs="+", type=int, default=[50, 250, 500, 750, 950], help="ms into the window")
    parser.add_argument("--rate", type=int, default=2_000_000, help="readings per second")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--data-dir", help="keeps the logs")
    sys.exit(asyncio.run(run_benchmark(parser.parse_args())))


if __name__ == "__main__":
    main()
