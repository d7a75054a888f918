"""Measures what an operator that segfaults, hangs, leaks or loads for 60 s costs the others on its workers."""

import argparse
import asyncio
import ctypes
import sys
import tempfile
import time
from pathlib import Path

from msgspec.structs import replace

import ridethrough
from benchmarks.main_job import analytics_workload as workload
from benchmarks.main_job.analytics_check import AnalyticsHistory
from ridethrough.model.pipeline import Operator, Output
from ridethrough.testbed.cluster import ClusterOptions
from ridethrough.testbed.history.files import read_history
from ridethrough.testbed.scenario import ScenarioOptions, ScenarioRun
from ridethrough.testbed.workload import make_grid_workload

FAULTS = ("segfault", "hang", "leak", "slow-load")
WARM_UP_SECONDS = 10
LEAKED_BYTES = 100 << 20  # in each window


class FaultyOperator:
    def __init__(self, context):
        time.sleep(60 * (context.name == "slow-load"))
        self._leaked = []
        self._fault_time = context.parameters["fault_time"]

    def evaluate_window(self, window):
        if time.time() < self._fault_time:
            return
        if window.name == "segfault":
            ctypes.string_at(0)
        elif window.name == "leak":
            self._leaked.append(b"x" * LEAKED_BYTES)
        while window.name == "hang":
            pass


def build_workload(arguments, fault_time):
    sizes = {"source_count": 40_000, "readings_per_second": 2_000_000, "operator_count": 3000}
    sizes = {name: int(size * arguments.scale) for name, size in sizes.items()}
    pipeline, inventory = make_grid_workload(**sizes, cluster_count=5, machines=1, utilization=0.34)
    *detectors, ranking = workload.list_detectors(pipeline)
    pipeline = workload.add_outputs(pipeline, [*workload.list_models(pipeline, 1, 1), ranking], detectors)
    faulty = [Operator(name, "faulty", 1, inputs=("root",), parameters={"fault_time": fault_time}) for name in FAULTS]
    outputs = (*pipeline.outputs, *(Output(name, 0.02) for name in FAULTS))
    return replace(pipeline, operators=(*pipeline.operators, *faulty), outputs=outputs), inventory


async def run_benchmark(arguments, directory):
    pipeline, inventory = build_workload(arguments, time.time() + 30)
    options = ScenarioOptions(cluster=ClusterOptions(placer_count=arguments.placers), data_directory=directory)
    reasons = {}
    async with (
        ScenarioRun(pipeline, inventory, options) as run,
        ridethrough.connect(run.cluster.client_config) as client,
    ):
        while time.time() < run.start_time + arguments.duration:
            await asyncio.sleep(0.2)
            status = await client.admin.get_status()
            reasons |= {item.operator: item.error for item in status.unready_operators if item.error}
        report = await run.check_history()
    history = AnalyticsHistory(read_history(run.history_directory))
    windows = range(int(run.start_time) + WARM_UP_SECONDS, int(run.start_time + arguments.duration) - 1)
    losses = dict.fromkeys((output.operator for output in pipeline.outputs), 0.0)
    for window in windows:
        for name, loss in history.compute_losses(window).items():
            losses[name] += loss
    failure_count = sum(
        epoch.down_worker_count > 0 for epoch in report.epochs if epoch.observed_ms > run.start_time * 1000
    )
    print(f"{len(windows)} windows, {len(report.violations)} violations, {failure_count} epochs without a worker")
    for name, loss in losses.items():
        print(f"{name}: LCS {loss:.3f} {reasons.get(name, '')}")
    return bool(report.violations or failure_count or any(loss for name, loss in losses.items() if name not in FAULTS))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=float, default=0.02, help="multiplies the sources, readings and operators")
    parser.add_argument("--placers", type=int, default=5)
    parser.add_argument("--duration", type=float, default=80)
    with tempfile.TemporaryDirectory() as directory:
        workload.register_kinds(Path(directory), {"faulty": "benchmarks.operators.operator_faults:FaultyOperator"})
        return asyncio.run(run_benchmark(parser.parse_args(), Path(directory, "data")))


if __name__ == "__main__":
    sys.exit(main())
