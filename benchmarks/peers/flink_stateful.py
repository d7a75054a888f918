"""Alternates ridethrough and tuned Flink on the analytics workload, and compares the delay that a fault adds.

A window's full result has every output at full coverage. The delay is the time from the end of the window in which a
fifth of the workers fail, the root's among them, to the next full result, less that time without a fault. Flink runs
with each of the given profiles, and its best one for each kind of fault counts.
"""

import argparse
import asyncio
import dataclasses
import itertools
import math
import statistics
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

from benchmarks.main_job import analytics, analytics_workload, trials
from benchmarks.main_job.analytics_check import AnalyticsHistory
from benchmarks.peers.flink import Fault, get_tuned_settings, run_flink_trial
from ridethrough.model.documents.writing import write_document
from ridethrough.testbed.cluster import ClusterOptions
from ridethrough.testbed.history.files import read_history
from ridethrough.testbed.load.profile import LoadProfile
from ridethrough.testbed.scenario import ScenarioOptions

ACTIONS = ("crash", "pause")
STEADY_WINDOWS = 8


def parse_profile(text):
    timeout_ms, interval_ms, compiler_tier = map(int, text.split(","))
    return timeout_ms, interval_ms, compiler_tier


def find_full_result_time(history, window):
    results = history.results[window].values()
    is_full = sum(result.coverage > 1 - 1e-9 for result in results) == len(history.pipeline.outputs)
    return max(result.time for result in results) if is_full else math.inf


def measure_ridethrough(workload, seed, arguments, history_directory):
    """Return the latency without a fault, the delay of each action, and the violations."""
    options = ScenarioOptions(
        cluster=ClusterOptions(placer_count=5), load=LoadProfile(seed=seed), history_directory=history_directory
    )
    faults = [trials.Fault(action, ("root:power",)) for action in ACTIONS]
    run = trials.run_faults(workload, options, faults, 5, arguments.settle, lambda _: asyncio.sleep(arguments.warm_up))
    report, outcomes = asyncio.run(run)
    history = AnalyticsHistory(read_history(history_directory))
    windows = [int(outcome.time) for outcome in outcomes]
    steady = range(windows[0] - 1 - STEADY_WINDOWS, windows[0] - 1)
    latency = statistics.median(find_full_result_time(history, window) - window - 1 for window in steady)
    delays, violations = {}, [violation.message for violation in report.violations]
    for action, first in zip(ACTIONS, windows, strict=True):
        observed = range(first, first + STEADY_WINDOWS)
        delays[action] = min(find_full_result_time(history, window) for window in observed) - first - 1 - latency
        wrong = itertools.chain.from_iterable(history.check_states(window, first)[0] for window in observed)
        violations += [f"{output} has a wrong payload after the {action}" for output in wrong]
    return latency, delays, violations


def measure_flink(pipeline_path, worker_count, profile):
    """Return the same as `measure_ridethrough`, without the faults that met a job that was already restarting."""
    timeout_ms, interval_ms, compiler_tier = profile
    settings = get_tuned_settings(worker_count)
    settings = dataclasses.replace(
        settings,
        heartbeat_timeout_ms=timeout_ms,
        checkpoint_interval_ms=interval_ms,
        taskmanager_heap_mb=512,
        java_options=(*settings.java_options, "-Xms256m", f"-XX:TieredStopAtLevel={compiler_tier}"),
    )
    faults = [Fault(action) for action in ACTIONS]
    report = run_flink_trial(pipeline_path, worker_count, faults, settings=settings, warmup_s=8, restored_s=2)
    latency = (report.steady.median_latency_ms or math.inf) / 1000
    delays = {
        fault.action: (fault.recovery_seconds or math.inf) - (-fault.injection_ms % 1000) / 1000 - latency
        for fault in report.faults
        if fault.valid and latency < math.inf
    }
    return latency, delays, report.violations


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", dest="clusters", type=int, default=60)
    parser.add_argument("--scale", type=float, default=1.0, help="multiplies the sources, readings and operators")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--warm-up", type=float, default=50, help="seconds beyond 12; a state is full after 60")
    parser.add_argument("--settle", type=float, default=25, help="seconds between a return and the next fault")
    parser.add_argument(
        "--profiles",
        type=parse_profile,
        nargs="+",
        default=[(300, 1000, 1)],
        metavar="HEARTBEAT_TIMEOUT_MS,CHECKPOINT_INTERVAL_MS,COMPILER_TIER",
    )
    parser.set_defaults(
        machines=1, machine_cpu=2, model_cpu=analytics_workload.MODEL_CPU, understatement=1, scenarios=()
    )
    arguments, samples, violations = parser.parse_args(), defaultdict(list), []

    def record_run(system, latency, delays, run_violations):
        violations.extend(run_violations)
        for action, delay in delays.items():
            samples[system, action].append(delay)
        text = "".join(f", {action} {delay:+.3f} s" for action, delay in delays.items())
        print(f"seed {arguments.seed}, {system}: latency {latency:.3f} s{text}", flush=True)

    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        analytics_workload.register_kinds(directory)
        for index, seed in enumerate(arguments.seeds):
            arguments.seed = seed
            workload = analytics.build_workload(arguments)
            write_document(workload[0], directory / "pipeline.json")
            record_run("ridethrough", *measure_ridethrough(workload, arguments.seed, arguments, directory / str(index)))
            for profile in arguments.profiles:
                try:
                    record_run(profile, *measure_flink(directory / "pipeline.json", arguments.clusters, profile))
                except (OSError, RuntimeError) as error:
                    print(f"Flink did not complete with {profile}: {str(error)[:200]}", flush=True)
    for action in ACTIONS:
        candidates = [samples[profile, action] for profile in arguments.profiles]
        best = min(filter(None, candidates), key=statistics.median, default=[])
        own, other = map(trials.format_spread, (samples["ridethrough", action], best))
        print(f"{action}, median (worst) delay in seconds: ridethrough {own}, Flink {other}")
    print(f"{len(violations)} violations", *violations[:5], sep="\n")
    return bool(violations)


if __name__ == "__main__":
    sys.exit(main())
