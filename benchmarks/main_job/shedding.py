"""Loses the root's power domain at 97% utilization, and compares the delivered value with the most that can fit.

Run it as `python -m benchmarks.main_job.shedding`.
"""

import argparse
import asyncio
import sys
import tempfile
from pathlib import Path

import numpy as np
from scipy.optimize import linprog
from scipy.sparse import lil_matrix

import ridethrough
from benchmarks.main_job import trials
from ridethrough.model.scenario import Action, TimelineEvent
from ridethrough.testbed.cluster import ClusterOptions
from ridethrough.testbed.scenario import ScenarioOptions, ScenarioRun

OBSERVED_SECONDS = 10


def compute_value_bound(pipeline, capacity):
    """Bound the weighted output quality that fits in `capacity`: a path counts as far as all its operators run."""
    indices = {operator.name: index for index, operator in enumerate(pipeline.operators)}
    values = {source.name: source.value for source in pipeline.sources}

    def list_paths(path):
        operator = pipeline.operators[path[-1]]
        if operator.sources:
            yield sum(map(values.get, operator.sources)), path
        for name in operator.inputs:
            yield from list_paths((*path, indices[name]))

    weights, paths = [], []
    for output in pipeline.outputs:
        path_values, output_paths = zip(*list_paths((indices[output.operator],)), strict=True)
        weights += list(np.array(path_values) * output.weight / sum(path_values))
        paths += output_paths
    pairs = [(len(indices) + number, operator) for number, path in enumerate(paths) for operator in path]
    constraints = lil_matrix((len(pairs) + 1, len(indices) + len(paths)))
    for row, (path_column, operator) in enumerate(pairs):
        constraints[row, path_column], constraints[row, operator] = 1, -1
    constraints[-1, : len(indices)] = [operator.demand for operator in pipeline.operators]
    costs = np.r_[np.zeros(len(indices)), -np.array(weights)]
    return -linprog(costs, constraints, np.r_[np.zeros(len(pairs)), capacity], bounds=(0, 1)).fun


async def run_trial(workload, action, workers_per_cluster):
    pipeline = workload[0]
    qualities, arrivals = {}, {}
    options = ScenarioOptions(cluster=ClusterOptions(placer_count=5, workers_per_cluster=workers_per_cluster))
    async with ScenarioRun(*workload, options) as run:
        async with ridethrough.connect(run.cluster.client_config) as client:

            async def record_results(output):
                async for result in client.subscribe(pipeline.name, output.operator):
                    end = result.window_end_ms // 1000
                    qualities[end] = qualities.get(end, 0) + output.weight * result.coverage * result.on_time
                    arrivals[end] = end + result.latency_ms / 1000

            tasks = [asyncio.create_task(record_results(output)) for output in pipeline.outputs]
            event = TimelineEvent(trials.WARM_UP_SECONDS, action, "root:power", phase=trials.RECOVERY_PHASE)
            (step,) = await run.apply_events(event)
            await asyncio.sleep(OBSERVED_SECONDS + 1)
            for task in tasks:
                task.cancel()
        report = await run.check_history()
    capacity = sum(cluster.capacity for cluster in workload[1].clusters if step.targets[0] not in cluster.domains)
    bound, first_end = compute_value_bound(pipeline, capacity), int(step.time) + 1
    worst = min(qualities.get(first_end + offset, 0) for offset in range(OBSERVED_SECONDS))
    print(
        f"{action}: worst window {worst:.2%} of at most {bound:.2%} = {worst / bound:.2%}, first results after "
        f"{arrivals.get(first_end, np.inf) - step.time:.2f} s, at most "
        f"{max(epoch.down_worker_count for epoch in report.epochs)} workers down, {len(report.violations)} violations",
        flush=True,
    )
    return len(report.violations)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    trials.add_workload_options(parser)
    parser.add_argument("--workers-per-cluster", type=int, default=20)
    arguments = parser.parse_args()
    violation_count = 0
    for seed in arguments.seeds:
        with tempfile.TemporaryDirectory() as directory:
            workload = trials.write_workload(Path(directory), seed, arguments.generator, utilization=0.97)
        action = (Action.CRASH, Action.PAUSE, Action.PARTITION)[seed % 3]
        violation_count += asyncio.run(run_trial(workload, action, arguments.workers_per_cluster))
    return bool(violation_count)


if __name__ == "__main__":
    sys.exit(main())
