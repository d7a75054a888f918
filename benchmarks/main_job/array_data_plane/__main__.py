"""Measures the array data plane on the fast workload's tree, in memory and on sockets. Every result is checked.

Run it as `python -m benchmarks.main_job.array_data_plane`. journal/array-data-plane.md has the results.
"""

import argparse
import asyncio
import subprocess
import sys
from pathlib import Path

from benchmarks.main_job import trials
from benchmarks.main_job.array_data_plane.memory import run_in_memory
from benchmarks.main_job.array_data_plane.sockets import run_on_sockets
from benchmarks.main_job.array_data_plane.workload import Workload
from ridethrough.testbed.cluster import ClusterOptions
from ridethrough.testbed.scenario import ScenarioOptions


def run_old_path(workload, arguments):
    """Run the same documents on a whole cluster, whose workers also send heartbeats."""
    cluster = ClusterOptions(workers_per_cluster=arguments.workers_per_cluster, tls=arguments.tls)
    documents = workload.pipeline, workload.inventory
    report, _ = asyncio.run(trials.run_faults(documents, ScenarioOptions(cluster=cluster), []))
    print(f"old path: {trials.format_report(report)}\n  cores: {report.cores}", flush=True)
    return bool(report.violations)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workload", type=Path, help="a directory with pipeline.json and inventory.json")
    parser.add_argument("--window-ms", type=int, default=100)
    parser.add_argument("--deadline-ms", type=int, default=250)
    parser.add_argument("--workers-per-cluster", type=int, default=1)
    parser.add_argument("--producers", type=int, default=4)
    parser.add_argument("--duration", type=float, default=10, help="seconds on sockets; 0 skips that part")
    parser.add_argument("--classifiers", action="store_true", help="also carry and decode the classifiers' inputs")
    parser.add_argument("--pause", type=float, default=0, help="seconds for which all workers and producers stop")
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--acknowledge-each-frame", action="store_true", help="as the old path does")
    parser.add_argument("--prototype", type=Path, help="then run this script in the parent directory of --workload")
    parser.add_argument("--old-path", action="store_true", help="then run the same workload on a local cluster")
    arguments = parser.parse_args()
    workload = Workload(arguments)
    frame_count = run_in_memory(workload)
    if arguments.duration:
        run_on_sockets(workload, arguments, frame_count)
    if arguments.prototype:
        options = [f"--window={arguments.window_ms}", f"--deadline={arguments.deadline_ms}", "--trials=0"]
        command = [sys.executable, arguments.prototype.absolute(), *options, f"--steady={arguments.duration:.0f}"]
        subprocess.run(command, cwd=arguments.workload.parent if arguments.workload else None, check=True)
    return arguments.old_path and run_old_path(workload, arguments)


if __name__ == "__main__":
    sys.exit(main())
