"""Injects random, overlapping faults into real processes with real etcd under load, and checks each history.

    python -m benchmarks.fault_campaign --runs 10 --faults-per-run 55

A run passes if it has no violation and, once every fault is reversed, full coverage with every worker and placer back.
A seed fixes the workload and the schedule, but not the processes' timing. The files are kept if any run fails.
"""

import argparse
import asyncio
import json
import math
import random
import shutil
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import msgspec

from ridethrough.model.errors import RidethroughError
from ridethrough.model.inventory import Inventory
from ridethrough.model.scenario import REVERSALS, Action, Direction, Disk, TimelineEvent, Traffic
from ridethrough.testbed.cluster import ClusterOptions
from ridethrough.testbed.load.profile import LoadProfile
from ridethrough.testbed.report import ScenarioReport
from ridethrough.testbed.scenario import ScenarioOptions, ScenarioRun
from ridethrough.testbed.workload import make_grid_workload

PLACER_COUNT = 5
MIN_FAULT_SECONDS, MAX_FAULT_SECONDS = 0.05, 20.0
RECOVERY_TIMEOUT = 60.0  # twice the longest probation
FINAL_WINDOW_COUNT = 3


def draw_fault(generator: random.Random, inventory: Inventory, at_s: float) -> TimelineEvent:
    cluster = generator.choice(inventory.clusters)
    placers = tuple(f"placer:{index}" for index in generator.sample(range(PLACER_COUNT), PLACER_COUNT))
    target_weights = {
        (f"worker:{cluster.name}/{generator.randrange(cluster.machines)}",): 3,
        (cluster.name,): 3,
        (generator.choice(cluster.domains),): 4,
        (f"relays:{cluster.name}",): 1,
        ("root:machine",): 2,
        ("root:power",): 2,
        ("root:power", "placer:leader", "placer:etcd-leader"): 1,
        ("placer:leader",): 3,
        placers[:1]: 3,
        placers[:2]: 1,
        placers[: generator.randint(3, PLACER_COUNT)]: 0.5,
    }
    (targets,) = generator.choices(list(target_weights), list(target_weights.values()))
    create_event = partial(TimelineEvent, at_s, targets=targets)
    event_weights = {
        create_event(Action.CRASH): 4,
        create_event(Action.PAUSE): 4,
        create_event(Action.PARTITION): 4,
        create_event(Action.PARTITION, direction=generator.choice([Direction.INBOUND, Direction.OUTBOUND])): 1,
        create_event(Action.PARTITION, traffic=generator.choice([Traffic.HEARTBEATS, Traffic.DATA])): 1,
        create_event(Action.SLOW, delay_ms=generator.randint(20, 800)): 1,
        create_event(Action.SHIFT_CLOCK, offset_ms=generator.choice([-1, 1]) * int(10 ** generator.uniform(2, 7))): 1,
    }
    return generator.choices(list(event_weights), list(event_weights.values()))[0]


def draw_timeline(seed: int, inventory: Inventory, fault_count: int, duration_s: float) -> list[TimelineEvent]:
    """Return faults at uniform times with log-uniform durations, and their reversals. Only placer 0 loses its disk."""
    generator = random.Random(seed)
    events = [TimelineEvent(0, Action.SNAPSHOT, "placer:0")]
    for _ in range(fault_count):
        fault = draw_fault(generator, inventory, generator.uniform(1, duration_s))
        disk = Disk.INTACT
        if generator.random() < 0.04:
            fault, disk = TimelineEvent(fault.at_s, Action.CRASH, "placer:0"), generator.choice([Disk.EMPTY, Disk.OLD])
        seconds = math.exp(generator.uniform(math.log(MIN_FAULT_SECONDS), math.log(MAX_FAULT_SECONDS)))
        events += (
            fault,
            TimelineEvent(fault.at_s + seconds, REVERSALS[fault.action], None, fault.all_targets, disk=disk),
        )
    return sorted(events, key=lambda event: event.at_s)


async def play_faults(run: ScenarioRun, timeline: list[TimelineEvent]) -> tuple[ScenarioReport, list[str]]:
    """Return the report and the reasons for which the run failed."""
    steps = []
    previous_time = 0.0
    for event in timeline:  # one at a time, so that a wait for a leader delays later faults and shortens none
        steps += await run.apply_events(msgspec.structs.replace(event, at_s=event.at_s - previous_time))
        previous_time = event.at_s
    failures = []
    try:
        await run.cluster.wait_until_ready(RECOVERY_TIMEOUT)
    except RidethroughError as error:
        failures.append(str(error))
    await run.stop_load(time.time() + 2 * FINAL_WINDOW_COUNT)
    report = await run.check_history()
    shutil.copytree(run.cluster.directory.logs_path, run.history_directory.with_name("logs"))
    # A target such as placer:leader names nothing while there is no leader. Such a fault is skipped and not counted.
    skipped_times = {step.time for step in steps if step.error and step.action in REVERSALS}
    failures += [f"{item.promise}: {item.message}" for item in report.violations if item.time not in skipped_times]
    if any(point.lost_coverage for point in report.series[-FINAL_WINDOW_COUNT:]):
        failures.append("coverage was not restored after the last reversal")
    return report, failures


def summarize_run(report: ScenarioReport, failures: list[str]) -> dict:
    applied_steps = [step for step in report.steps if step.targets and not step.error]
    actions = Counter(str(step.action) for step in applied_steps if step.action in REVERSALS)
    names = ["window_count", "result_count", "epoch_count", "lost_coverage_seconds"]
    names += ["max_commit_seconds", "max_injection_to_commit_seconds"]
    return {
        "failures": failures,
        "fault_count": actions.total(),
        "actions": actions,
        **{name: round(getattr(report, name), 3) for name in names},
        "classifiers": msgspec.to_builtins(report.classifiers),
    }


def run_seed(fault_count: int, mean_interval: float, output_directory: Path, seed: int) -> dict:
    pipeline, inventory = make_grid_workload(
        seed,
        source_count=4000,
        readings_per_second=200_000,
        operator_count=400,
        cluster_count=10,
        machines=4,
        utilization=0.97 if seed % 4 == 0 else 0.7,
    )
    directory = output_directory / f"seed-{seed}"
    options = ScenarioOptions(
        cluster=ClusterOptions(placer_count=PLACER_COUNT),
        load=LoadProfile(seed=seed, late_share=0.05, silent_share=0.01 if seed % 3 == 0 else 0.0),
        producer_copies=1 + seed % 2,
        history_directory=directory / "history",
    )

    async def run_cluster() -> dict:
        async with ScenarioRun(pipeline, inventory, options) as run:
            timeline = draw_timeline(seed, inventory, fault_count, 1 + fault_count * mean_interval)
            return summarize_run(*await play_faults(run, timeline))

    summary = {"seed": seed, **asyncio.run(run_cluster())}
    print(json.dumps(summary), flush=True)
    return summary


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--runs", type=int, default=10)
    parser.add_argument("--faults-per-run", type=int, default=55)
    parser.add_argument("--mean-interval", type=float, default=2.0, help="seconds between faults")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=4, help="concurrent runs; each uses about two cores")
    parser.add_argument("--output-directory", type=Path)
    arguments = parser.parse_args()
    directory = arguments.output_directory or Path(tempfile.mkdtemp(prefix="ridethrough-campaign-"))
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.runs)
    with ProcessPoolExecutor(arguments.jobs) as pool:
        runs = list(pool.map(partial(run_seed, arguments.faults_per_run, arguments.mean_interval, directory), seeds))
    totals = {
        name: round(sum(run[name] for run in runs), 3)
        for name in runs[0]
        if name.endswith(("_count", "coverage_seconds"))
    }
    totals |= {name: max(run[name] for run in runs) for name in runs[0] if name.startswith("max_")}
    failed_seeds = [run["seed"] for run in runs if run["failures"]]
    print(json.dumps({"failed_seeds": failed_seeds, **totals}))
    if failed_seeds:
        sys.exit(f"the logs and histories are in {directory}")
    if arguments.output_directory is None:
        shutil.rmtree(directory)


if __name__ == "__main__":
    main()
