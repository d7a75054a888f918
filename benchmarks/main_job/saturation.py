"""Raises the reading rate past what the workers can process, and reports coverage, timeliness and exactness.

The workers are confined to a few cores, so that they saturate before the load generators do.
Run it as `python -m benchmarks.main_job.saturation`.
"""

import argparse
import asyncio
import statistics
import sys

from ridethrough.model.scenario import Action, Scenario, TimelineEvent
from ridethrough.testbed.cluster import ClusterOptions
from ridethrough.testbed.load.profile import LoadProfile
from ridethrough.testbed.scenario import ScenarioOptions, run_scenario
from ridethrough.testbed.workload import make_grid_workload

DURATION_SECONDS = 22
SETTLING_WINDOWS = 10  # the onset, after the workers are confined


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scales", type=float, nargs="+", default=[1, 10, 20, 30, 40, 60], help="times 2,000,000/s")
    parser.add_argument("--workers", type=int, default=10)
    parser.add_argument("--worker-cores", type=int, default=1)
    parser.add_argument("--producers", type=int, default=12)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    workload = make_grid_workload(arguments.seed, cluster_count=arguments.workers)
    event = TimelineEvent(0, Action.LIMIT_CPU, "worker:all", cpu_count=arguments.worker_cores)
    violation_count = 0
    for scale in arguments.scales:
        options = ScenarioOptions(
            cluster=ClusterOptions(placer_count=5, workers_per_cluster=1),
            load=LoadProfile(seed=arguments.seed, rate_scale=scale),
            producer_count=arguments.producers,
        )
        report = asyncio.run(run_scenario(*workload, Scenario(duration_s=DURATION_SECONDS, timeline=(event,)), options))
        points = report.series[SETTLING_WINDOWS:]
        print(
            f"{report.readings_per_second / 1e6:5.0f} million/s: coverage "
            f"{statistics.mean(point.coverage for point in points):.1%} "
            f"(worst window {min(point.coverage for point in points):.1%}), "
            f"{sum(point.coverage > 0 for point in points)} of {len(points)} windows on time "
            f"({sum(point.coverage > 0 for point in report.series)} of {len(report.series)} with the onset), "
            f"median latency {report.latency_ms.get('p50')} ms, {report.epoch_count} epochs, "
            f"generator lag {report.max_load_lag_seconds:.2f} s, {len(report.violations)} violations",
            flush=True,
        )
        violation_count += len(report.violations)
    return bool(violation_count)


if __name__ == "__main__":
    sys.exit(main())
