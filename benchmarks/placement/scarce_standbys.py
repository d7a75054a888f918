"""Compares the LCS of `auto` and `spread` on real processes, with memory for only some warm standbys.

Each cluster of a running fleet crashes and returns in turn. Its LCS is weighted by its failure probability.
"""

import argparse
import asyncio
import itertools
import sys
import tempfile
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from benchmarks.main_job import analytics_workload, trials
from benchmarks.main_job.analytics_check import AnalyticsHistory
from benchmarks.placement.machine_resources import sum_failure_probabilities
from ridethrough.model.pipeline import Output
from ridethrough.placer.config import PlacerSettings
from ridethrough.testbed.cluster import ClusterOptions
from ridethrough.testbed.history.files import read_history
from ridethrough.testbed.scenario import ScenarioOptions
from ridethrough.testbed.workload import make_grid_workload


def make_workload(arguments):
    sizes = {"source_count": 200, "readings_per_second": 2000, "operator_count": 60}
    pipeline, inventory = make_grid_workload(
        arguments.seed, **sizes, cluster_count=arguments.clusters, machines=1, utilization=0.2
    )
    resources = {"cpu": 1, "memory_mib": 5.5 * analytics_workload.MODEL_MEMORY_MIB}
    clusters = tuple(replace(item, capacity={"units": item.capacity, **resources}) for item in inventory.clusters)
    demand = {"units": 1, "cpu": 0.02, "memory_mib": analytics_workload.MODEL_MEMORY_MIB}
    models = analytics_workload.list_models(pipeline, 3 * len(clusters), demand, cpu_seconds=0.002)
    weights = np.random.default_rng(arguments.seed).lognormal(0, arguments.weight_sigma, len(models)).tolist()
    outputs = (Output("root", sum(weights)), *map(Output, (model.name for model in models), weights))
    tree = (operator for operator in pipeline.operators if operator.kind == "aggregate")
    return replace(pipeline, operators=(*tree, *models), outputs=outputs), replace(inventory, clusters=clusters)


def measure_solver(workload, solver, settle_seconds, history_directory):
    """Print the mean LCS, and return the violations."""
    pipeline, inventory = workload
    cluster_options = ClusterOptions(settings=PlacerSettings(solver=solver))
    options = ScenarioOptions(cluster=cluster_options, history_directory=history_directory)
    faults = [trials.Fault("crash", (f"worker:{cluster.name}/0",)) for cluster in inventory.clusters]
    run = trials.run_faults(workload, options, faults, 3, settle_seconds, lambda _: asyncio.sleep(settle_seconds))
    report, outcomes = asyncio.run(run)
    history = AnalyticsHistory(read_history(history_directory))
    weights = {output.operator: output.weight for output in pipeline.outputs}
    starts = [*(int(outcome.time) - 1 for outcome in outcomes), report.series[-1].window_end_ms // 1000]
    losses = np.zeros(len(faults))
    for index, (start, end) in enumerate(itertools.pairwise(starts)):
        for window in range(start, end):
            losses[index] += sum(weights[name] * loss for name, loss in history.compute_losses(window).items())
    losses /= sum(weights.values())
    print(f"{solver}: mean LCS {losses @ sum_failure_probabilities(inventory):.5f}; by cluster", *losses.round(3))
    print(trials.format_report(report), flush=True)
    return report.violations


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--clusters", type=int, default=10)
    parser.add_argument("--weight-sigma", type=float, default=1, help="of the log-normal model weights")
    parser.add_argument("--settle", type=float, default=22, help="seconds between a return and the next fault")
    arguments, violations = parser.parse_args(), []
    with tempfile.TemporaryDirectory() as name:
        analytics_workload.register_kinds(Path(name))
        for solver in ("auto", "spread"):
            violations += measure_solver(make_workload(arguments), solver, arguments.settle, Path(name, solver))
    return bool(violations)


if __name__ == "__main__":
    sys.exit(main())
