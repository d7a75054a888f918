"""Injects random, overlapping faults into real processes with real etcd under load, and checks each history.

    python -m benchmarks.faults.fault_campaign --runs 10 --faults-per-run 55

A run passes if it has no violation and, once every fault is reversed, full coverage with every worker and placer back.
A random partial partition follows, and must cost no coverage.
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

from benchmarks.faults.admin_traffic import AdminTraffic
from benchmarks.faults.placer_changes import PlacerChanges
from benchmarks.main_job.workloads import make_fast
from ridethrough.deployment.placer_selection import select_disjoint_clusters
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
RECOVERY_TIMEOUT = 60.0  # twice the longest readmission backoff
FINAL_WINDOW_COUNT = 3
FAST_ROUND_TRIP_MS = 20.0
INGEST_KINDS = ("redundant-http", "http", "c37118")  # by seed, for a run with gateways
GATEWAY_COUNTS = (0, 0, 2, 0, 1)  # by seed; without a gateway, the load generators have their own producers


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


def draw_timing_faults(seed: int, inventory: Inventory, count: int, duration_s: float) -> list[TimelineEvent]:
    """Return `count` gradual slowdowns of a domain, and as many clock shifts of any set of placers."""
    generator, events = random.Random(f"timing {seed}"), []
    for _ in range(count):
        at_s, domain = generator.uniform(1, duration_s), generator.choice(generator.choice(inventory.clusters).domains)
        events += [TimelineEvent(at_s + step, Action.SLOW, domain, delay_ms=int(8 * 1.5**step)) for step in range(10)]
        events.append(TimelineEvent(at_s + MAX_FAULT_SECONDS, REVERSALS[Action.SLOW], domain))
        indices = generator.sample(range(PLACER_COUNT), generator.randint(1, PLACER_COUNT))
        at_s, placers = generator.uniform(1, duration_s), tuple(f"placer:{index}" for index in indices)
        offset_ms = generator.choice([-1, 1]) * int(10 ** generator.uniform(3, 9))
        events.append(TimelineEvent(at_s, Action.SHIFT_CLOCK, targets=placers, offset_ms=offset_ms))
        events.append(TimelineEvent(at_s + MAX_FAULT_SECONDS, REVERSALS[Action.SHIFT_CLOCK], targets=placers))
    return events


def draw_ingest_faults(seed: int, gateway_count: int, count: int, duration_s: float) -> list[TimelineEvent]:
    """Return `count` clock shifts, crashes and pauses of any set of gateways, or else clock shifts of producers."""
    generator, events = random.Random(f"ingest {seed}"), []
    for _ in range(count):
        at_s, kind = generator.uniform(1, duration_s), "gateway" if gateway_count else "producer"
        targets = (f"{kind}:{generator.choice(['all', generator.randrange(gateway_count or 1)])}",)
        action = generator.choice([Action.SHIFT_CLOCK, *[Action.CRASH, Action.CRASH, Action.PAUSE] * gateway_count])
        offset_ms = generator.choice([-1, 1]) * int(10 ** generator.uniform(2, 9))
        parameters = {"offset_ms": offset_ms} if action is Action.SHIFT_CLOCK else {}
        events.append(TimelineEvent(at_s, action, targets=targets, **parameters))
        events.append(TimelineEvent(at_s + 10 ** generator.uniform(-1.5, 1), REVERSALS[action], targets=targets))
    return events


def draw_replacements(seed: int, count: int, duration_s: float) -> list[TimelineEvent]:
    """Return `count` replacements of placer 0, the one that loses disks, by a placer with a new identity."""
    generator, events = random.Random(f"replacements {seed}"), []
    for _ in range(count):
        events.append(TimelineEvent(at_s := generator.uniform(1, duration_s), Action.CRASH, "placer:0"))
        events.append(TimelineEvent(at_s + generator.uniform(0, 0.1), Action.RESTART, "placer:0", disk=Disk.REPLACED))
    return events


def draw_partial_partition(seed: int, inventory: Inventory) -> TimelineEvent:
    """Return a cut between a domain and another one, the producers or the subscriber."""
    generator = random.Random(f"partition {seed}")
    first, second = generator.sample([item.name for item in inventory.failure_domains if item.kind == "power"], 2)
    target, peer = generator.choice([(first, second), ("producer:all", first), ("subscriber:all", "root:power")])
    return TimelineEvent(0, Action.PARTITION, target, peers=(peer,), direction=generator.choice(list(Direction)))


async def play_faults(
    run: ScenarioRun,
    timeline: list[TimelineEvent],
    partition: TimelineEvent,
    removed_placers: tuple[int, ...] = (),
    admin: AdminTraffic | None = None,
) -> tuple[ScenarioReport, list[str]]:
    """Return the report and the reasons for which the run failed. `partition` follows the recovery.

    `removed_placers` leave after a third of the timeline, and as many are added after two thirds. `admin` stops
    with the timeline.
    """
    steps = []
    previous_time = 0.0
    placers = PlacerChanges(run, removed_placers)
    replacements = asyncio.create_task(placers.repeat_command())
    for event in timeline:  # one at a time, so that a wait for a leader delays later faults and shortens none
        if event.at_s > timeline[-1].at_s / 3:
            placers.start_removal()
        if event.at_s > timeline[-1].at_s * 2 / 3:
            steps += await placers.start_addition()
        steps += await run.apply_events(msgspec.structs.replace(event, at_s=event.at_s - previous_time))
        previous_time = event.at_s
    if admin is not None:
        admin.stop_requests()
    failures = []
    try:
        await placers.wait_until_applied(RECOVERY_TIMEOUT)
        steps += await placers.start_addition()
        await placers.wait_until_applied(RECOVERY_TIMEOUT)
        await run.cluster.wait_until_ready(RECOVERY_TIMEOUT)
        if admin is not None:
            await admin.remove_drain()
    except RidethroughError as error:
        failures.append(str(error))
    replacements.cancel()
    await asyncio.sleep(2 * FINAL_WINDOW_COUNT)
    recovery_time = time.time()
    steps += await run.apply_events(msgspec.structs.replace(partition, at_s=1))
    await run.stop_load(time.time() + 2 * FINAL_WINDOW_COUNT)
    report = await run.check_history()
    shutil.copytree(run.cluster.directory.logs_path, run.history_directory.with_name("logs"))
    # A target such as placer:leader names nothing while there is no leader. Such a fault is skipped and not counted.
    skipped_times = {step.time for step in steps if step.error and step.action in REVERSALS}
    failures += [f"{item.promise}: {item.message}" for item in report.violations if item.time not in skipped_times]
    if any(point.lost_coverage for point in report.series if point.window_end_ms > recovery_time * 1000):
        failures.append("coverage was lost during the partial partition")
    recovered_points = [point for point in report.series if point.window_end_ms <= recovery_time * 1000]
    if any(point.lost_coverage for point in recovered_points[-FINAL_WINDOW_COUNT:]):
        failures.append("coverage was not restored after the last reversal")
    return report, failures


def summarize_run(report: ScenarioReport, failures: list[str]) -> dict:
    applied_steps = [step for step in report.steps if step.targets and not step.error]
    actions = Counter(str(step.action) for step in applied_steps if step.action in REVERSALS)
    names = ["window_count", "result_count", "standby_result_count", "epoch_count", "lost_coverage_seconds"]
    names += ["max_commit_seconds", "max_injection_to_commit_seconds"]
    return {
        "failures": failures,
        "fault_count": actions.total(),
        "actions": actions,
        "membership_change_count": sum(epoch.cause.startswith("placers:") for epoch in report.epochs),
        **{name: round(getattr(report, name), 3) for name in names},
        "classifiers": msgspec.to_builtins(report.classifiers),
    }


def run_seed(arguments: argparse.Namespace, output_directory: Path, seed: int) -> dict:
    pipeline, inventory = (make_fast if arguments.fast else make_grid_workload)(
        seed,
        source_count=4000,
        readings_per_second=200_000,
        operator_count=400,
        cluster_count=10,
        machines=4,
        utilization=0.97 if seed % 4 == 0 else 0.7,
    )
    directory = output_directory / f"seed-{seed}"
    gateway_count = 0 if arguments.basic_faults else GATEWAY_COUNTS[seed % len(GATEWAY_COUNTS)]
    options = ScenarioOptions(
        cluster=ClusterOptions(
            placer_count=PLACER_COUNT,
            gateway_clusters=tuple(select_disjoint_clusters(inventory, gateway_count)),
            round_trip_ms=FAST_ROUND_TRIP_MS if arguments.fast else 0.0,
        ),
        ingest=INGEST_KINDS[seed % len(INGEST_KINDS)] if gateway_count else "producer",
        load=LoadProfile(
            seed=seed,
            late_share=0.0 if arguments.fast else 0.05,
            silent_share=0.01 if seed % 3 == 0 else 0.0,
            has_frame_rates=arguments.fast,
        ),
        producer_copies=1 if gateway_count else 1 + seed % 2,
        history_directory=directory / "history",
    )

    async def run_cluster() -> dict:
        async with ScenarioRun(pipeline, inventory, options) as run:
            fault_count, removed_placers, admin = arguments.faults_per_run, (), None
            duration_s = 1 + fault_count * arguments.mean_interval
            timeline = draw_timeline(seed, inventory, fault_count, duration_s)
            if not arguments.basic_faults:
                timeline += draw_timing_faults(seed, inventory, arguments.timing_faults, duration_s)
                timeline += draw_ingest_faults(seed, gateway_count, fault_count // 5, duration_s)
                timeline += draw_replacements(seed, fault_count // 25, duration_s)
                removed_placers = tuple(random.Random(f"removals {seed}").sample(range(1, PLACER_COUNT), 2))
                admin = AdminTraffic(run, seed, f"worker:{inventory.clusters[0].name}/0")
            timeline.sort(key=lambda event: event.at_s)
            partition = draw_partial_partition(seed, inventory)
            summary = summarize_run(*await play_faults(run, timeline, partition, removed_placers, admin))
            return summary | {"admin_outcomes": admin.outcome_counts if admin else {}}

    summary = {"seed": seed, **asyncio.run(run_cluster())}
    print(json.dumps(summary), flush=True)
    return summary


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--runs", type=int, default=10)
    parser.add_argument("--faults-per-run", type=int, default=55)
    parser.add_argument("--mean-interval", type=float, default=2.0, help="seconds between faults")
    parser.add_argument("--timing-faults", type=int, default=1, help="added slowdowns and placer clock shifts")
    parser.add_argument("--basic-faults", action="store_true", help="only the faults that 2e1f414 drew for each seed")
    parser.add_argument("--fast", action="store_true", help="100/250 ms with a standby epoch, and round trips of 20 ms")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=4, help="concurrent runs; each uses about two cores")
    parser.add_argument("--output-directory", type=Path)
    arguments = parser.parse_args()
    directory = arguments.output_directory or Path(tempfile.mkdtemp(prefix="ridethrough-campaign-"))
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.runs)
    with ProcessPoolExecutor(arguments.jobs) as pool:
        runs = list(pool.map(partial(run_seed, arguments, directory), seeds))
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
