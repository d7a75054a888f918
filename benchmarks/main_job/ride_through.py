"""Measures LCS and recovery time per fault with five placers at 2,000,000 readings/s. Every result is checked.

Run it as `python -m benchmarks.main_job.ride_through CASE...`.
"""

import argparse
import asyncio
import itertools
import random
import sys
import tempfile
from pathlib import Path
from typing import get_args

import msgspec

from benchmarks.main_job import trials
from benchmarks.main_job.trials import Fault, format_spread
from ridethrough.deployment.placer_selection import select_disjoint_clusters
from ridethrough.testbed.cluster import ClusterOptions
from ridethrough.testbed.load.kinds import IngestKind
from ridethrough.testbed.load.profile import LoadProfile
from ridethrough.testbed.scenario import ScenarioOptions

ACTIONS = ("crash", "pause", "partition")
PHASES = (0.02, 0.25, 0.5, 0.75, trials.RECOVERY_PHASE)  # at 0.02 a window's partials are in flight
TARGETS = [f"{holder}:{scope}" for holder in ("root", "leaves") for scope in ("machine", "cluster", "region", "power")]
FAULTS_PER_CLUSTER = 10  # the readmission backoff doubles with each failure, so more would mostly wait
# The faults of each case, and its load parameters.
CASES = {
    "domain": ([Fault(action, ("root:power",)) for action in ACTIONS], {}),
    "matrix": ([Fault(a, (target,), phase) for a, target, phase in itertools.product(ACTIONS, TARGETS, PHASES)], {}),
    "leaders": ([Fault(a, ("root:power", *trials.LEADERS), phase) for a in ACTIONS for phase in PHASES], {}),
    "stragglers": (
        [Fault(action, ("root:power",), phase) for action in ACTIONS for phase in PHASES],
        {"silent_share": 0.01, "late_share": 0.05},
    ),
    "fault-free": ([], {}),
    "fault-free-silent": ([], {"silent_share": 0.01}),
}


async def run_case(name, arguments):
    """Run the case's faults once, divided among the seeds. Return the reports and outcomes."""
    faults, load = CASES[name]
    faults = random.Random(0).sample(faults * arguments.repeats, len(faults) * arguments.repeats)
    faults = faults[arguments.shard[0] :: arguments.shard[1]]
    cluster_count = max(len(arguments.seeds), -(-len(faults) // FAULTS_PER_CLUSTER))
    runs = []
    for index, seed in zip(range(cluster_count), itertools.cycle(arguments.seeds)):
        with tempfile.TemporaryDirectory() as directory:
            workload = trials.write_workload(Path(directory), seed, arguments.generator, scale=arguments.scale)
        gateway_count = 0 if arguments.ingest == "producer" else arguments.gateways
        options = ScenarioOptions(
            cluster=ClusterOptions(
                placer_count=5,
                workers_per_cluster=arguments.workers_per_cluster,
                tls=arguments.tls,
                gateway_clusters=tuple(select_disjoint_clusters(workload[1], gateway_count)),
            ),
            ingest=arguments.ingest,
            load=LoadProfile(seed=seed + index, **load),
            min_coverage=0.98 if name == "fault-free-silent" else 1.0,
            data_directory=arguments.data_directory and arguments.data_directory / f"{name}-{index}",
        )
        observe = None if faults else lambda _: asyncio.sleep(arguments.duration - trials.WARM_UP_SECONDS)
        report, outcomes = await trials.run_faults(
            workload,
            options,
            faults[index::cluster_count],
            settle_seconds=arguments.settle,
            observe_steady_state=observe,
        )
        print(f"{name}, seed {seed}: {trials.format_report(report)}", flush=True)
        runs.append({"seed": seed, "report": report, "outcomes": outcomes})
    return runs


def print_outcomes(name, outcomes):
    for action in ACTIONS if outcomes else ():
        rows = [outcome for outcome in outcomes if outcome.fault.action == action]
        recoveries = [row.recovery_seconds for row in rows if row.fault.phase == trials.RECOVERY_PHASE]
        print(
            f"{name}, {len(rows)} x {action}: LCS {format_spread(row.lost_coverage_seconds for row in rows)}, "
            f"fault to commit {format_spread(row.commit_seconds for row in rows)} s, "
            f"recovery {format_spread(recoveries)} s"
        )
    for outcome in outcomes:
        if outcome.lost_coverage_seconds:
            print(f"  lost coverage: {outcome}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=CASES)
    trials.add_workload_options(parser)
    parser.add_argument("--workers-per-cluster", type=int, default=20)
    parser.add_argument("--scale", type=int, default=1, help="multiplies the readings, operators and clusters")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--shard", type=int, nargs=2, default=(0, 1), metavar=("INDEX", "COUNT"))
    parser.add_argument("--settle", type=float, default=1.0, help="seconds between a rejoin and the next fault")
    parser.add_argument("--duration", type=float, default=3600, help="seconds per seed of a fault-free case")
    parser.add_argument("--ingest", choices=get_args(IngestKind), default="producer")
    parser.add_argument("--gateways", type=int, default=5, help="for that input, in different domains")
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--data-directory", type=Path, help="keep the logs here")
    parser.add_argument("--output", type=Path, help="write every report as JSON")
    arguments = parser.parse_args()
    results = {name: asyncio.run(run_case(name, arguments)) for name in arguments.cases}
    for name, runs in results.items():
        print_outcomes(name, [outcome for run in runs for outcome in run["outcomes"]])
    if arguments.output:
        arguments.output.write_bytes(msgspec.json.encode(results))
    return any(run["report"].violations for runs in results.values() for run in runs)


if __name__ == "__main__":
    sys.exit(main())
