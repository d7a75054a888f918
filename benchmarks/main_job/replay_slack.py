"""Measures how much CPU time a worker needs for replay after a domain loss, relative to its steady state.

The steady state is that of the same worker on the repaired epoch, which is the load that its declared capacity bounds.
Run it as `python -m benchmarks.main_job.replay_slack`.
"""

import argparse
import asyncio
import sys
import time
from pathlib import Path

import numpy as np

from benchmarks.main_job import trials
from ridethrough.model.scenario import Action, TimelineEvent
from ridethrough.placer.config import PlacerSettings
from ridethrough.testbed.cluster import ClusterOptions
from ridethrough.testbed.load.profile import LoadProfile
from ridethrough.testbed.scenario import ScenarioOptions, ScenarioRun
from ridethrough.testbed.timeline import sleep_until
from ridethrough.testbed.workload import make_grid_workload

STEADY_START_SECONDS, STEADY_END_SECONDS = 5, 11  # after the fault


def read_cpu_seconds(process_ids):
    """Return the run time of each process's main thread. Unlike `psutil`, this resolves less than a clock tick."""
    return np.array([int(Path(f"/proc/{item}/schedstat").read_text().split()[0]) for item in process_ids]) / 1e9


async def measure_failover(seed, arguments):
    """Return each survivor's CPU seconds in the first second and per steady second, and the run's report."""
    options = ScenarioOptions(
        cluster=ClusterOptions(placer_count=5, workers_per_cluster=1, settings=PlacerSettings(rebalance_delay_s=600)),
        load=LoadProfile(seed=seed, rate_scale=arguments.scale),
    )
    async with ScenarioRun(*make_grid_workload(seed, cluster_count=arguments.workers), options) as run:
        await asyncio.sleep(trials.WARM_UP_SECONDS)
        status = await run.cluster.get_process_status()
        process_ids = [value for name, value in status.process_ids.items() if name.startswith("worker:")]
        await run.apply_events(TimelineEvent(0.3, Action.PAUSE, "root:power", phase=arguments.phase))
        start_time = time.time()
        samples = []
        for seconds in (0, 1, STEADY_START_SECONDS, STEADY_END_SECONDS):
            await sleep_until(start_time + seconds)
            samples.append(read_cpu_seconds(process_ids))
        steady = (samples[3] - samples[2]) / (STEADY_END_SECONDS - STEADY_START_SECONDS)
        return (samples[1] - samples[0])[steady > 0], steady[steady > 0], await run.check_history()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--phase", type=float, default=0.5, help="of the window, at which the domain fails")
    parser.add_argument("--workers", type=int, default=60)
    parser.add_argument("--scale", type=float, default=1, help="times 2,000,000 readings/s")
    arguments = parser.parse_args()
    violation_count = 0
    for seed in arguments.seeds:
        peak, steady, report = asyncio.run(measure_failover(seed, arguments))
        is_busy = steady >= np.median(steady)
        print(
            f"seed {seed}: first second / steady state {trials.format_spread((peak / steady)[is_busy], 2)} "
            f"for the busier half of the survivors, {peak.sum() / steady.sum():.2f} for all together; "
            f"highest use of a core {peak.max():.1%}, steady {steady.max():.1%}; "
            f"LCS {report.lost_coverage_seconds:.3f}, {report.epoch_count} epochs, {len(report.violations)} violations",
            flush=True,
        )
        violation_count += len(report.violations)
    return bool(violation_count)


if __name__ == "__main__":
    sys.exit(main())
