"""Measures the CPU time of isolation and state copies against the operators' own, on real processes.

Each kind of the analytics workload runs alone, with warm standbys. Its payload is the CPU time of its own methods on
the primary. The rest of what the workers and their children use, less what they use for aggregates over the same
sources, is overhead.
"""

import argparse
import asyncio
import tempfile
import time
from collections import Counter
from pathlib import Path

import numpy as np
import psutil

import ridethrough
from benchmarks.main_job.analytics_workload import AreaModel, register_kinds
from examples.analytics.oscillation import OscillationDetector
from ridethrough.model.inventory import Cluster, Inventory
from ridethrough.model.pipeline import Operator, Output, Pipeline, Source
from ridethrough.testbed.cluster import LocalCluster

SOURCES_PER_LEAF, RATE = 15, 50
DETECTOR_COUNT, MODEL_COUNT = 2690, 12  # of the analytics workload


class TimedMethods:
    own_seconds = 0.0

    def evaluate_window(self, window):
        self._time_call(super().evaluate_window, window)
        return self.own_seconds

    def commit_window(self, window):
        self._time_call(super().commit_window, window)

    def _time_call(self, method, window):
        start_time = time.process_time()
        method(window)
        self.own_seconds += time.process_time() - start_time


class TimedDetector(TimedMethods, OscillationDetector):
    pass


class TimedModel(TimedMethods, AreaModel):
    pass


def add_payloads(window):
    return sum(item.payload for item in window.inputs.values())


def build_pipeline(kind, leaf_count):
    groups = [tuple(f"s{leaf}-{index}" for index in range(SOURCES_PER_LEAF)) for leaf in range(leaf_count)]
    parameters = {"load_seconds": 0, "cpu_seconds": 0.25} if kind == "timed-model" else {}
    leaves = [Operator(f"leaf-{index}", kind, 1, group, parameters=parameters) for index, group in enumerate(groups)]
    root = Operator("root", kind if kind == "aggregate" else "add", 1, inputs=tuple(leaf.name for leaf in leaves))
    sources = tuple(Source(name) for group in groups for name in group)
    return Pipeline(
        name="grid",
        window_ms=1000,
        deadline_ms=1000,
        sources=sources,
        operators=(*leaves, root),
        outputs=(Output("root"),),
    )


def measure_usage(workers):
    usage = Counter()
    for worker in workers:
        for process in (worker, *worker.children(recursive=True)):
            name = "workers" if process is worker else "children"
            usage[name] += time.clock_gettime(~process.pid << 3 | 2)  # that process's CPU-time clock
    return usage


async def measure_kind(kind, leaf_count, arguments):
    """Return the milliseconds for each leaf and window, and the children's memory for each leaf."""
    clusters = [Cluster(name=f"c{i}", machines=1, capacity=leaf_count, failure_probability=0.01) for i in range(4)]
    sources = np.arange(leaf_count * SOURCES_PER_LEAF).repeat(RATE)
    offsets = np.tile(np.arange(RATE) * 10**9 // RATE, len(sources) // RATE)
    samples = []
    async with (
        LocalCluster(Inventory(clusters=tuple(clusters))) as cluster,
        ridethrough.connect(cluster.client_config) as client,
    ):
        process_ids = (await cluster.get_process_status()).process_ids
        workers = [psutil.Process(value) for name, value in process_ids.items() if name.startswith("worker:")]
        await client.admin.deploy(build_pipeline(kind, leaf_count))
        results = {}

        async def collect_results():
            async for result in client.subscribe("grid", "root"):
                results[result.window_start_ms // 1000] = result

        collector = asyncio.create_task(collect_results())
        async with client.producer("grid") as producer:
            first_window = int(time.time()) + 1 + (65 if kind == "timed-detector" else 10)
            for window in range(int(time.time()) + 1, first_window + arguments.windows + 1):
                await asyncio.sleep(window + 1 - time.time())
                await producer.send(sources, window * 10**9 + offsets, np.random.normal(size=len(sources)))
                await producer.advance_watermark((window + 1) * 10**9)
                if window in (first_window, first_window + arguments.windows):
                    await asyncio.sleep(0.8)
                    samples.append(measure_usage(workers))
        collector.cancel()
        children = [child for worker in workers for child in worker.children(recursive=True)]
        mebibytes = sum(child.memory_full_info().pss for child in children) / 2**20 / leaf_count
    measured = [results.get(first_window + index) for index in range(arguments.windows + 1)]
    if (
        any(not result or result.coverage < 1 or result.provisional for result in measured)
        or len({r.epoch for r in measured}) > 1
    ):
        found = [result and (result.epoch, result.coverage, result.provisional) for result in measured]
        raise SystemExit(f"{kind}: expected one epoch and complete, durable results; found {found}")
    samples[0]["own"], samples[1]["own"] = measured[0].payload or 0, measured[-1].payload or 0
    scale = 1000 / leaf_count / arguments.windows
    return {name: (samples[1][name] - samples[0][name]) * scale for name in ("own", "workers", "children")}, mebibytes


async def run_benchmark(arguments):
    total_own = total_overhead = 0.0
    for kind, leaf_count, weight in (
        ("timed-detector", arguments.detectors, DETECTOR_COUNT),
        ("timed-model", arguments.models, MODEL_COUNT),
    ):
        baseline, _ = await measure_kind("aggregate", leaf_count, arguments)
        usage, mebibytes = await measure_kind(kind, leaf_count, arguments)
        own, workers = usage["own"], usage["workers"] - baseline["workers"]
        overhead = workers + usage["children"] - own
        print(
            f"{kind}: own {own:.2f} ms a window; overhead {overhead:.2f} ms ({overhead / own:.1%}), "
            f"of which {workers:.2f} ms in workers; {mebibytes:.1f} MiB with its standby",
            flush=True,
        )
        total_own, total_overhead = total_own + weight * own, total_overhead + weight * overhead
    print(f"{DETECTOR_COUNT} detectors and {MODEL_COUNT} models: overhead {total_overhead / total_own:.1%}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--detectors", type=int, default=180, help="45 for each worker, as on 60 workers")
    parser.add_argument("--models", type=int, default=2)
    parser.add_argument("--windows", type=int, default=20, help="that are measured")
    names = {"timed-detector": "TimedDetector", "timed-model": "TimedModel", "add": "add_payloads"}
    with tempfile.TemporaryDirectory() as directory:
        register_kinds(
            Path(directory), {kind: f"benchmarks.operators.operator_overhead:{name}" for kind, name in names.items()}
        )
        asyncio.run(run_benchmark(parser.parse_args()))


if __name__ == "__main__":
    main()
