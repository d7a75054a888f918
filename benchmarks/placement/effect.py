"""Separates what placement, the standby epoch and repair each gain, on running clusters of equal capacity.

Every configuration loses the same clusters, drawn from the inventory's probabilities. With repair off and one epoch,
the measured coverage must equal the coverage that the placement predicts.
Run it as `python -m benchmarks.placement.effect`.
"""

import argparse
import asyncio
import random
import statistics
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from msgspec.structs import replace

import ridethrough
from benchmarks.main_job import trials
from ridethrough.placer.config import PlacerSettings
from ridethrough.testbed.cluster import ClusterOptions
from ridethrough.testbed.scenario import ScenarioOptions

OUTAGE_SECONDS = 3.2


def draw_failures(inventory, count, seed):
    """Return `count` non-empty sets of failed clusters, and the share of all draws that were non-empty."""
    rng, draws = random.Random(seed), []
    while sum(map(bool, draws)) < count:
        entries = (*inventory.failure_domains, *inventory.clusters)
        failed = {entry.name for entry in entries if rng.random() < entry.failure_probability}
        draws.append(tuple(item.name for item in inventory.clusters if failed & {item.name, *item.domains}))
    return list(filter(None, draws)), count / len(draws)


def predict_coverage(pipeline, assignments, failed):
    operators = {operator.name: operator for operator in pipeline.operators}
    values = {source.name: source.value for source in pipeline.sources}

    def sum_value(name):
        if assignments[name] in failed:
            return 0.0
        return sum(map(values.get, operators[name].sources)) + sum(map(sum_value, operators[name].inputs))

    return sum_value(pipeline.outputs[0].operator) / sum(values.values())


def run_configuration(settings, standby_epoch, seed, arguments):
    with tempfile.TemporaryDirectory() as directory:
        pipeline, inventory = trials.write_workload(Path(directory), seed, arguments.generator)
    workload = replace(pipeline, standby_epoch=standby_epoch), inventory
    draws, failure_share = draw_failures(inventory, arguments.draws, seed)
    placements = []

    async def record_placement(run):
        async with ridethrough.connect(run.cluster.client_config) as client:
            placements.append((await client.admin.get_status()).pipelines[pipeline.name])

    cluster = ClusterOptions(placer_count=5, workers_per_cluster=1, settings=settings, placer_clusters=(None,) * 5)
    faults = [trials.Fault("crash", draw) for draw in draws]
    report, outcomes = asyncio.run(
        trials.run_faults(workload, ScenarioOptions(cluster=cluster), faults, OUTAGE_SECONDS, 0.5, record_placement)
    )
    rows = []
    for draw, outcome in zip(draws, outcomes, strict=True):
        measured = next(point.coverage for point in report.series if point.window_end_ms / 1000 > outcome.time + 1)
        error = abs(measured - predict_coverage(pipeline, placements[0].assignments, draw))
        rows.append((placements[0].expected_loss, (1 - measured) * failure_share, outcome.lost_coverage_seconds, error))
    return rows, [violation.message for violation in report.violations]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    trials.add_workload_options(parser)
    parser.add_argument("--draws", type=int, default=8, help="faults per seed")
    parser.add_argument("--processes", type=int, default=4, help="clusters that run at once")
    arguments = parser.parse_args()
    configurations = [
        (PlacerSettings(solver=solver, repair=repair), standby_epoch)
        for repair in (False, True)
        for solver, standby_epoch in (("spread", "never"), ("auto", "never"), ("auto", "always"))
    ]
    has_failed = False
    print("repair solver standby | the primary's expected loss | sampled loss | LCS mean, worst | prediction error")
    with ProcessPoolExecutor(arguments.processes) as pool:
        jobs = [
            [pool.submit(run_configuration, *item, seed, arguments) for seed in arguments.seeds]
            for item in configurations
        ]
        for (settings, standby_epoch), futures in zip(configurations, jobs, strict=True):
            expected, sampled, lost, errors = zip(*(row for job in futures for row in job.result()[0]), strict=True)
            violations = [message for job in futures for message in job.result()[1]]
            is_predicted = not settings.repair and standby_epoch == "never"
            has_failed |= bool(violations) or (is_predicted and max(errors) > 1e-9)
            print(
                f"{settings.repair!s:6} {settings.solver:6} {standby_epoch:6} | "
                f"{statistics.mean(expected):.3%} | {statistics.mean(sampled):.3%} | "
                f"{statistics.mean(lost):.3f}, {max(lost):.3f} | {f'{max(errors):.1e}' if is_predicted else '-'} | "
                f"{len(lost)} faults, {len(violations)} violations {violations[:1] or ''}",
                flush=True,
            )
    return has_failed


if __name__ == "__main__":
    sys.exit(main())
