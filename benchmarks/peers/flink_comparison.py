"""Alternates ridethrough and tuned Flink on the same pipeline: recovery time, LCS, CPU and memory.

Run it as `python -m benchmarks.peers.flink_comparison --workers 10`. Both lose the fifth of their workers that holds
the root. Flink's heartbeat timeouts are searched first unless given. Load generators and Flink's JIT compiler are
excluded from CPU time. ridethrough always has five placers with etcd; Flink has ZooKeeper and a standby JobManager.
With `--fast`, Flink also runs as two active copies on half of the workers each, and a fault hits only one of them.
"""

import argparse
import asyncio
import dataclasses
import json
import sys
import tempfile
import time
from pathlib import Path

import psutil

from benchmarks.main_job import trials
from benchmarks.main_job.workloads import make_fast, make_reference
from benchmarks.peers.flink import run_flink_trial
from benchmarks.peers.flink.job import open_job, prepare_installation
from benchmarks.peers.flink.scoring import compute_coverage, list_due_windows
from benchmarks.peers.flink.settings import get_tuned_settings
from benchmarks.peers.flink.timeout_search import probe_timeouts
from benchmarks.peers.flink.verification import find_violations
from ridethrough import load_pipeline
from ridethrough.model.documents.writing import write_document
from ridethrough.testbed.cluster import ClusterOptions
from ridethrough.testbed.load.profile import LoadProfile
from ridethrough.testbed.scenario import ScenarioOptions

FAULTS = {
    "crash": ("crash", False),
    "pause": ("pause", False),
    "crash with the leader": ("crash", True),
    "pause with the leader": ("pause", True),
}
SEARCHED_TIMEOUTS_MS = (500, 300, 200, 150, 100, 60, 40)
STEADY_SECONDS = 8
OBSERVED_SECONDS = 5
SYSTEMS = ("ridethrough", "Flink", "Flink, two copies")
RECOVERY_LEAD_MS = 50


def select_timeline(points, injection_ms, deadline_ms):
    """Convert (window end, on-time coverage) to (seconds from the fault to the window's deadline, coverage)."""
    shifted = ((round((end_ms + deadline_ms - injection_ms) / 1000, 2), coverage) for end_ms, coverage in points)
    return [point for point in shifted if -2 <= point[0] <= OBSERVED_SECONDS]


async def measure_ridethrough(workload, seed):
    row = {"system": "ridethrough", "seed": seed}

    async def measure_usage(run):
        process_ids = (await run.cluster.get_process_status()).process_ids
        nodes = [psutil.Process(pid) for name, pid in process_ids.items() if name.startswith(("placer", "worker"))]
        processes = [process for node in nodes for process in (node, *node.children(recursive=True))]
        start_time, start_cpu = time.monotonic(), sum(sum(process.cpu_times()[:2]) for process in processes)
        await asyncio.sleep(STEADY_SECONDS)
        cpu_seconds = sum(sum(process.cpu_times()[:2]) for process in processes) - start_cpu
        row["cores"] = cpu_seconds / (time.monotonic() - start_time)
        row["memory_gb"] = sum(process.memory_full_info().pss for process in processes) / 1e9

    options = ScenarioOptions(
        cluster=ClusterOptions(placer_count=5, workers_per_cluster=1), load=LoadProfile(seed=seed)
    )
    phase = 1 - RECOVERY_LEAD_MS / workload[0].window_ms
    faults = [trials.Fault(name, ("root:power", *trials.LEADERS * leader), phase) for name, leader in FAULTS.values()]
    report, outcomes = await trials.run_faults(workload, options, faults, 3.0, 8.0, measure_usage)
    points = [(point.window_end_ms, point.coverage) for point in report.series]
    row |= {"latency_ms": report.latency_ms["p50"], "violations": [item.message for item in report.violations]}
    for name, outcome in zip(FAULTS, outcomes, strict=True):
        row[name] = (
            outcome.recovery_seconds,
            outcome.lost_coverage_seconds,
            select_timeline(points, outcome.time * 1000, workload[0].deadline_ms),
        )
    return row


def measure_flink(pipeline_path, seed, worker_count, timeout_ms, fail_leader):
    """Run the faults with or without the leader. Only the trial without it reports CPU, memory and latency."""
    pipeline = load_pipeline(pipeline_path)
    offset_ms = pipeline.window_ms - RECOVERY_LEAD_MS
    faults = {name: (*fault, offset_ms) for name, fault in FAULTS.items() if fault[1] == fail_leader}
    report = run_flink_trial(
        pipeline_path,
        worker_count,
        list(faults.values()),
        settings=get_flink_settings(worker_count, timeout_ms),
        high_availability=True,
        warmup_s=3 if fail_leader else trials.WARM_UP_SECONDS,
        steady_s=1 if fail_leader else STEADY_SECONDS,
        restored_s=3,
    )
    row = {"system": "Flink", "seed": seed, "heartbeat_timeout_ms": timeout_ms, "violations": report.violations}
    if not fail_leader:
        row |= summarize_flink_usage(report.steady)
    ends = [end_ms for end_ms, _, _ in report.timeline]
    on_time = dict.fromkeys(range(min(ends), max(ends) + 1, pipeline.window_ms), 0.0)
    for end_ms, arrival_ms, coverage in report.timeline:
        on_time[end_ms] = max(on_time[end_ms], coverage * (arrival_ms <= end_ms + pipeline.deadline_ms))
    for name, fault in zip(faults, report.faults, strict=True):
        if fault.valid:
            timeline = select_timeline(on_time.items(), fault.injection_ms, pipeline.deadline_ms)
            observed = [point for point in timeline if point[0] <= (fault.recovery_seconds or OBSERVED_SECONDS) + 3]
            row[name] = (fault.recovery_seconds, fault.lost_coverage_seconds, observed)
        else:
            print(f"Flink, seed {seed}, {name}: excluded, because the job restarted before the fault", flush=True)
    return row


def measure_flink_copies(pipeline_path, seed, worker_count, timeout_ms):
    """A consumer takes each window from the better copy."""
    copy_size, pipeline = worker_count // 2, load_pipeline(pipeline_path)
    settings, faults = get_flink_settings(copy_size, timeout_ms), ("crash", "pause")
    with open_job(prepare_installation(pipeline_path), pipeline_path, copy_size, settings, False) as copy:
        copy.start(warmup_restart_count=0, warmup_s=trials.WARM_UP_SECONDS)
        usage = copy.cluster.jvms.measure_usage(STEADY_SECONDS)
        offset_ms = pipeline.window_ms - RECOVERY_LEAD_MS
        report = run_flink_trial(
            pipeline_path, copy_size, [(name, False, offset_ms) for name in faults], settings=settings, restored_s=3
        )
    results = copy.consumer.results
    violations = [violation for result in results for violation in find_violations(copy.workload, result)]
    row = {"system": SYSTEMS[2], "seed": seed, "violations": report.violations + violations}
    row["cores"] = sum(item.cpu_cores - item.source_cpu_cores - item.jit_cpu_cores for item in (usage, report.steady))
    row["memory_gb"] = (usage.pss_bytes + report.steady.pss_bytes) / 1e9
    timeline = [(item.window_end_ms, item.arrival_ms, compute_coverage(copy.workload, item)) for item in results]
    for name, fault in zip(faults, report.faults, strict=True):
        coverages = dict.fromkeys(list_due_windows(copy.workload, fault.injection_ms, fault.injection_ms + 3000), 0.0)
        for end_ms, arrival_ms, coverage in (*timeline, *report.timeline):
            if end_ms in coverages and arrival_ms <= end_ms + pipeline.deadline_ms:
                coverages[end_ms] = max(coverages[end_ms], coverage)
        full = (
            arrival
            for end, arrival, coverage in (*timeline, *report.timeline)
            if end > fault.injection_ms and coverage == 1
        )
        lost_seconds = sum(1 - coverage for coverage in coverages.values()) * pipeline.window_ms / 1000
        row[name] = ((min(full) - fault.injection_ms) / 1000, lost_seconds, [])
    return row


def summarize_flink_usage(steady):
    return {
        "cores": round(steady.cpu_cores - steady.source_cpu_cores - steady.jit_cpu_cores, 3),
        "memory_gb": round(steady.pss_bytes / 1e9, 3),
        "latency_ms": steady.median_latency_ms,
        "restart_count": steady.restart_count,
    }


def search_flink_timeouts(pipeline_path, worker_count):
    """Return the lowest stable heartbeat timeout, and the stable one with the fastest leader failover."""

    def run_trial(settings):
        faults = [FAULTS["pause with the leader"]]
        return run_flink_trial(pipeline_path, worker_count, faults, settings=settings, steady_s=20, restored_s=2)

    failover_seconds = {}
    for probe in probe_timeouts(run_trial, get_tuned_settings(worker_count), SEARCHED_TIMEOUTS_MS):
        details = summarize_flink_usage(probe.report.steady) if probe.report else probe.error
        outcome = "unstable"
        if probe.stable:
            failover_seconds[probe.heartbeat_timeout_ms] = probe.report.faults[0].recovery_seconds or float("inf")
            outcome = f"stable, leader failover {failover_seconds[probe.heartbeat_timeout_ms]} s"
        print(f"Flink at {probe.heartbeat_timeout_ms} ms: {outcome}, {details}", flush=True)
    if not failover_seconds:
        raise RuntimeError(f"Flink is unstable at {SEARCHED_TIMEOUTS_MS[0]} ms; pass higher --flink-timeouts-ms")
    return min(failover_seconds), min(failover_seconds, key=failover_seconds.get)


def get_flink_settings(worker_count, timeout_ms):
    return dataclasses.replace(get_tuned_settings(worker_count), heartbeat_timeout_ms=timeout_ms)


def print_table(rows):
    systems = [[row for row in rows if row["system"] == system] for system in SYSTEMS]
    print(f"{'median (worst)':42}" + "".join(f"{system:22}" for system in SYSTEMS))
    usage_keys = ("cores", "memory_gb", "latency_ms")
    measures = [(key, [[row[key] for row in own if key in row] for own in systems]) for key in usage_keys]
    for name in FAULTS:
        for index, label in enumerate(("recovery (s)", "LCS")):
            measures.append((f"{name}: {label}", [[row[name][index] for row in own if name in row] for own in systems]))
    for label, columns in measures:
        print(f"{label:42}" + "".join(f"{trials.format_spread(values)} n={len(values):<4}" for values in columns))


def plot_coverage(rows, worker_count, path):
    import matplotlib.pyplot as plt

    figure, axes = plt.subplots(1, len(FAULTS), figsize=(12, 2.8), sharey=True, layout="constrained")
    for axis, name in zip(axes, FAULTS, strict=True):
        for system, style in (("ridethrough", "o-"), ("Flink", "s--")):
            runs = [row[name] for row in rows if row["system"] == system and name in row]
            if runs:
                runs.sort(key=lambda run: (run[1], run[0] or float("inf")))
                recovery_seconds, _, timeline = runs[(len(runs) - 1) // 2]
                label = f"{system}: " + (f"recovery in {recovery_seconds:.2f} s" if recovery_seconds else "no recovery")
                axis.plot(*zip(*timeline, strict=True), style, label=label, markersize=4, drawstyle="steps-mid")
        axis.axvline(0, color="grey", linewidth=0.8)
        axis.set(title=name.capitalize(), xlabel="Window deadline after the fault (s)", ylim=(-0.05, 1.05))
        axis.legend(loc="lower right", fontsize=8)
    axes[0].set_ylabel("On-time coverage")
    figure.suptitle(f"A fifth of {worker_count} workers fails, including the root's (median run)")
    figure.savefig(path, dpi=110)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=10)
    parser.add_argument("--fast", action="store_true", help="100 ms windows with a 250 ms deadline")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--flink-timeouts-ms", type=int, nargs=2, metavar=("WITHOUT_LEADER", "WITH_LEADER"))
    parser.add_argument("--output", type=Path, help="write every run as JSON")
    parser.add_argument("--plot", type=Path, help="write coverage over time as an image")
    arguments = parser.parse_args()
    rows, timeouts_ms = [], arguments.flink_timeouts_ms
    with tempfile.TemporaryDirectory() as directory:
        pipeline_path = Path(directory) / "pipeline.json"
        for seed in arguments.seeds:
            # Half of Flink's slots are spare, so half of this inventory is too.
            make_workload = make_fast if arguments.fast else make_reference
            workload = make_workload(seed, cluster_count=arguments.workers, utilization=0.5)
            write_document(workload[0], pipeline_path)
            timeouts_ms = timeouts_ms or search_flink_timeouts(pipeline_path, arguments.workers)
            rows.append(asyncio.run(measure_ridethrough(workload, seed)))
            for timeout_ms, fail_leader in zip(timeouts_ms, (False, True), strict=True):
                try:
                    rows.append(measure_flink(pipeline_path, seed, arguments.workers, timeout_ms, fail_leader))
                except (OSError, RuntimeError) as error:
                    print(f"Flink did not complete {seed=}, {timeout_ms=}, {fail_leader=}: {error}", flush=True)
                if arguments.output:
                    arguments.output.write_text(json.dumps(rows))
            if arguments.fast:
                rows.append(measure_flink_copies(pipeline_path, seed, arguments.workers, timeouts_ms[0]))
    print_table(rows)
    if arguments.plot:
        plot_coverage(rows, arguments.workers, arguments.plot)
    violations = [violation for row in rows for violation in row["violations"]]
    print(f"{len(violations)} violations", *violations[:5], sep="\n")
    return bool(violations)


if __name__ == "__main__":
    sys.exit(main())
