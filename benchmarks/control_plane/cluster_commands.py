"""Times the commands that query a cluster, with five placers and 1,200 workers at 2,000,000 readings/s.

Run it as `python -m benchmarks.control_plane.cluster_commands`.
"""

import argparse
import asyncio
import sys
import tempfile
from pathlib import Path

from benchmarks.main_job import trials
from benchmarks.placement.file_commands import time_command
from ridethrough.testbed.cluster import ClusterOptions
from ridethrough.testbed.scenario import ScenarioOptions

COMMANDS = [
    "--help",
    "status {config}",
    "status --json {config}",
    "history {config}",
    "deploy pipeline.json --dry-run {config}",
]
REPEAT_COUNT = 7


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers-per-cluster", type=int, default=20)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    options = ScenarioOptions(cluster=ClusterOptions(placer_count=5, workers_per_cluster=arguments.workers_per_cluster))
    with tempfile.TemporaryDirectory() as directory:
        workload = trials.write_workload(Path(directory), arguments.seed)

        async def time_commands(run):
            for template in COMMANDS:
                command = template.format(config=f"--config {run.cluster.directory.path / 'client.toml'}")
                seconds = [await asyncio.to_thread(time_command, command, directory) for _ in range(REPEAT_COUNT)]
                print(f"median (worst) {trials.format_spread(seconds)} s: {template.format(config='')}", flush=True)

        report, _ = asyncio.run(trials.run_faults(workload, options, [], observe_steady_state=time_commands))
    print(trials.format_report(report))
    return bool(report.violations)


if __name__ == "__main__":
    sys.exit(main())
