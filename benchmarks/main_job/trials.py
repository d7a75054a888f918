"""Runs a sequence of faults on one cluster under load, restoring the cluster after each."""

import argparse
import asyncio
import itertools
import statistics
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

import ridethrough
from benchmarks.main_job.workloads import make_reference
from ridethrough.model.documents.writing import write_document
from ridethrough.model.scenario import REVERSALS, Action, TimelineEvent
from ridethrough.testbed.scenario import ScenarioRun

WARM_UP_SECONDS = 12  # the classifiers need ten windows
RECOVERY_PHASE = 0.95  # recovery time is defined for a fault 50 ms before a window ends
LEADERS = ("placer:leader", "placer:etcd-leader")


@dataclass(frozen=True)
class Fault:
    action: str
    targets: tuple[str, ...]
    phase: float = RECOVERY_PHASE


@dataclass(frozen=True)
class FaultOutcome:
    fault: Fault
    time: float
    lost_coverage_seconds: float  # until the next fault, so it includes the return of the failed processes
    recovery_seconds: float | None
    commit_seconds: float | None  # from the injection
    resolved_targets: list[str]


def add_workload_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3], help="one workload per seed")
    parser.add_argument("--generator", type=Path, help="a script that writes the workload; default: the built-in one")


def write_workload(directory: Path, seed: int, generator: Path | None = None, utilization: float = 0.7, scale: int = 1):
    """Write `pipeline.json` and `inventory.json`, and return their contents."""
    paths = directory / "pipeline.json", directory / "inventory.json"
    if generator is None:
        for path, document in zip(paths, make_reference(seed, scale, utilization=utilization), strict=True):
            write_document(document, path)
    else:
        options = [f"--seed={seed}", f"--utilization={utilization}", f"--scale={scale}"]
        subprocess.run([sys.executable, generator, directory, *options], check=True)
    return ridethrough.load_pipeline(paths[0]), ridethrough.load_inventory(paths[1])


async def wait_until_restored(run: ScenarioRun) -> None:
    await run.cluster.wait_until_ready(120)
    async with ridethrough.connect(run.cluster.client_config) as client, asyncio.timeout(120):
        while not all(health and health.is_ready for health in await client.admin.get_health()):
            await asyncio.sleep(0.2)


async def run_faults(workload, options, faults, outage_seconds=2.2, settle_seconds=1.0, observe_steady_state=None):
    """Return the checked report and one `FaultOutcome` per fault."""
    steps = []
    async with ScenarioRun(*workload, options) as run:
        await asyncio.sleep(WARM_UP_SECONDS)
        if observe_steady_state is not None:
            await observe_steady_state(run)
        for fault in faults:
            action = Action(fault.action)
            (step,) = await run.apply_events(TimelineEvent(0.3, action, targets=fault.targets, phase=fault.phase))
            steps.append(step)
            await run.apply_events(TimelineEvent(outage_seconds, REVERSALS[action], targets=fault.targets))
            await wait_until_restored(run)
            await asyncio.sleep(settle_seconds)
        report = await run.check_history()
    outcomes = []
    intervals = itertools.pairwise([*(step.time for step in steps), time.time()])
    for fault, step, (start, end) in zip(faults, steps, intervals, strict=True):
        measured = min(report.faults, key=lambda item: abs(item.time - start))
        due_times = ((point.window_end_ms + workload[0].deadline_ms) / 1000 for point in report.series)
        lost = sum(
            point.lost_coverage for point, due in zip(report.series, due_times, strict=True) if start < due <= end
        )
        lost_seconds = lost * workload[0].window_ms / 1000
        outcomes.append(
            FaultOutcome(fault, start, lost_seconds, measured.recovery_seconds, measured.commit_seconds, step.targets)
        )
    return report, outcomes


def format_spread(values, digits=3) -> str:
    """Format as `median (worst)`."""
    values = [float("inf") if value is None else value for value in values]
    return f"{statistics.median(values):.{digits}f} ({max(values):.{digits}f})" if values else "-"


def format_report(report) -> str:
    classifier_coverage = min(list(report.output_coverages.values())[1:], default=1.0)
    return (
        f"{report.window_count} windows at {report.readings_per_second:,.0f} readings/s: "
        f"{len(report.violations)} violations, LCS {report.lost_coverage_seconds:.3f}, "
        f"complete {report.complete_share:.2%}, latency {report.latency_ms}, {report.epoch_count} epochs, "
        f"worst classifier {classifier_coverage:.4f}, worst region {report.worst_region_coverage:.4f}, "
        f"cores {report.cores}, "
        f"longest gap {report.max_result_gap_seconds:.2f} s, longest commit {report.max_commit_seconds:.3f} s"
    ) + "".join(f"\n  violation: {violation.message}" for violation in report.violations[:5])
