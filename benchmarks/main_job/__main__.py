"""Runs the main job, checks every result, and prints the phases of a window and of each repair beside their limits.

    python -m benchmarks.main_job fast --faults crash pause partition -- --workers-per-cluster 1 --tls

The arguments after `--` are those of `ridethrough scenario`. With `--hosts` among them they are those of
`ridethrough fleet run`: run the same command on every host, and `ridethrough fleet merge` prints the tables.
"""

import argparse
import itertools
import subprocess
import sys
import tempfile
from pathlib import Path

from msgspec.structs import replace

from benchmarks.main_job.workloads import WORKLOADS, keep_aggregates
from ridethrough.deployment.placer_selection import select_disjoint_clusters
from ridethrough.model.documents.writing import write_document
from ridethrough.model.scenario import REVERSALS, Action, Scenario, TimelineEvent

RECOVERY_LEAD_MS = 50  # recovery time is defined for a fault this long before a window ends


def build_scenario(arguments, window_ms):
    phases = arguments.phases or [-RECOVERY_LEAD_MS % window_ms / window_ms]
    timeline, at_s = [], arguments.duration
    for phase, action in itertools.product(phases, arguments.faults):
        timeline.append(TimelineEvent(at_s, action, targets=arguments.targets, phase=phase))
        if arguments.second_targets:
            second_s = at_s + arguments.second_delay
            timeline.append(TimelineEvent(second_s, action, targets=arguments.second_targets, phase=phase))
            timeline.append(TimelineEvent(at_s + arguments.outage, REVERSALS[action], targets=arguments.second_targets))
        timeline.append(TimelineEvent(at_s + arguments.outage, REVERSALS[action], targets=arguments.targets))
        at_s += arguments.interval
    return Scenario(duration_s=at_s, timeline=tuple(timeline))


def parse_arguments(arguments):
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("workload", choices=WORKLOADS)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scale", type=float, default=1, help="multiplies the sources, operators and clusters")
    parser.add_argument("--utilization", type=float, default=0.7)
    parser.add_argument("--aggregates-only", action="store_true", help="omit the classifiers")
    parser.add_argument("--standby-epoch", choices=("auto", "always", "never"), default="auto")
    parser.add_argument("--gateways", type=int, default=0, help="start this many in different domains, for --ingest")
    parser.add_argument("--duration", type=float, default=20, help="seconds before the first fault")
    parser.add_argument("--faults", type=Action, nargs="+", default=(), choices=list(REVERSALS), metavar="ACTION")
    parser.add_argument("--targets", nargs="+", default=("root:power",))
    parser.add_argument("--second-targets", nargs="+", help="these fail too, --second-delay seconds later")
    parser.add_argument("--second-delay", type=float, default=2)
    parser.add_argument("--phases", type=float, nargs="+", help="of a window; each fault is injected at each")
    parser.add_argument("--outage", type=float, default=4, help="seconds until a fault is reversed")
    parser.add_argument("--interval", type=float, default=15, help="seconds between faults")
    parser.add_argument("--no-trace", action="store_true", help="omit the phases, and the CPU time of recording them")
    return parser.parse_args(arguments)


def main():
    separator = [*sys.argv, "--"].index("--")
    arguments, options = parse_arguments(sys.argv[1:separator]), sys.argv[separator + 1 :]
    make_workload = WORKLOADS[arguments.workload]
    pipeline, inventory = make_workload(arguments.seed, scale=arguments.scale, utilization=arguments.utilization)
    pipeline = replace(pipeline, standby_epoch=arguments.standby_epoch)
    if arguments.aggregates_only:
        pipeline = keep_aggregates(pipeline)
    scenario = build_scenario(arguments, pipeline.window_ms)
    command = ("fleet", "run") if any(option.partition("=")[0] == "--hosts" for option in options) else ("scenario",)
    defaults = ["--placers=5", f"--load=seed={arguments.seed}", *(() if arguments.no_trace else ("--trace",))]
    defaults += [f"--gateway={name}" for name in select_disjoint_clusters(inventory, arguments.gateways)]
    with tempfile.TemporaryDirectory() as directory:
        paths = [Path(directory, f"{name}.json") for name in ("pipeline", "inventory", "scenario")]
        for document, path in zip((pipeline, inventory, scenario), paths, strict=True):
            write_document(document, path)
        return subprocess.call([sys.executable, "-m", "ridethrough", *command, *paths, *defaults, *options])


if __name__ == "__main__":
    sys.exit(main())
