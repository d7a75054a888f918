"""Fails one power domain with its gateway, and a second one 10 s later, at 50% utilization. Every result is checked.

Run it as `python -m benchmarks.ingestion.gateway_domains ACTION...`. The reference workload enters through HAProxy.
"""

import argparse
import asyncio
import sys
import tempfile
from pathlib import Path

from benchmarks.main_job import trials
from ridethrough.deployment.placer_selection import select_disjoint_clusters
from ridethrough.testbed.cluster import ClusterOptions
from ridethrough.testbed.scenario import ScenarioOptions, ScenarioRun


async def run_actions(arguments):
    with tempfile.TemporaryDirectory() as directory:
        workload = trials.write_workload(Path(directory), arguments.seed, utilization=0.5)
    gateways = tuple(select_disjoint_clusters(workload[1], 5))
    cluster = ClusterOptions(
        placer_count=5, workers_per_cluster=arguments.workers_per_cluster, gateway_clusters=gateways
    )
    async with ScenarioRun(*workload, ScenarioOptions(cluster=cluster, ingest=arguments.ingest)) as run:
        await asyncio.sleep(trials.WARM_UP_SECONDS)
        for action in map(trials.Action, arguments.actions):
            targets = []
            for delay in (0.3, 10):
                event = trials.TimelineEvent(delay, action, targets=("root:power",), phase=trials.RECOVERY_PHASE)
                targets += (await run.apply_events(event))[0].targets
            await run.apply_events(trials.TimelineEvent(2.2, trials.REVERSALS[action], targets=tuple(targets)))
            await trials.wait_until_restored(run)
            await asyncio.sleep(arguments.settle)
        return await run.check_history()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("actions", nargs="+", choices=("crash", "pause", "partition"))
    parser.add_argument("--seed", type=int, default=731)
    parser.add_argument("--workers-per-cluster", type=int, default=20)
    parser.add_argument("--ingest", choices=("haproxy", "http"), default="haproxy")
    parser.add_argument("--settle", type=float, default=10.0, help="seconds after a return, for the shards' moves")
    report = asyncio.run(run_actions(parser.parse_args()))
    print(trials.format_report(report))
    for fault in report.faults:
        print(f"commit {fault.commit_seconds} s, recovery {fault.recovery_seconds} s")
    start = report.faults[0].time
    losses = ((point.window_end_ms / 1000 - start, point.lost_coverage) for point in report.series)
    print(
        "losses, by seconds since the first fault:", [(round(time, 1), round(lost, 3)) for time, lost in losses if lost]
    )
    return bool(report.violations)


if __name__ == "__main__":
    sys.exit(main())
