"""Runs the full-size pipeline under random faults, and checks that memory, descriptors and the store stay bounded.

    python -m benchmarks.soak --minutes 30

A restart would hide a leak, so crashes are confined to one power domain, and only the processes that ran throughout
are judged. A quantity is bounded if its peak in the last third of the run is close to its peak before that.

etcd's memory rises by 10 MB for a few seconds while a member rejoins, and a sample hits that interval by chance. So the
limit applies to its exact peak and to its median instead. `sampled_peak_excesses` reports the sampled peaks' verdict.
"""

import argparse
import asyncio
import contextlib
import json
import re
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import numpy as np
import psutil
from msgspec.structs import replace

from benchmarks.fault_campaign import PLACER_COUNT, draw_timeline, play_faults, summarize_run
from ridethrough.model.scenario import Action
from ridethrough.testbed.cluster import ClusterOptions, LocalCluster
from ridethrough.testbed.load.profile import LoadProfile
from ridethrough.testbed.scenario import ScenarioOptions, ScenarioRun
from ridethrough.testbed.workload import make_grid_workload

SAMPLE_INTERVAL = 10.0
MAX_GROWTH = 1.1
ALLOWANCES = {"memory_mb": 4, "peak_memory_mb": 4, "descriptors": 16, "store_mb": 4}  # on top of MAX_GROWTH
Sample = dict[tuple[str, str, int], float]  # by kind of process, quantity, and process ID or placer index


def read_peak_memory_mb(process_id: int) -> float:
    """Return the process's highest resident memory since its start."""
    match = re.search(r"VmHWM:\s+(\d+) kB", Path(f"/proc/{process_id}/status").read_text())
    if match is None:
        raise psutil.ZombieProcess(process_id)
    return int(match[1]) * 1024 / 1e6


def measure_resources(cluster: LocalCluster, process_ids: dict[str, int]) -> Sample:
    sample: Sample = {}
    for name, process_id in process_ids.items():
        with contextlib.suppress(psutil.Error, FileNotFoundError, ProcessLookupError):
            process = psutil.Process(process_id)
            kind = name.partition(":")[0]
            members = [("etcd" if child.name() == "etcd" else f"{kind} child", child) for child in process.children()]
            for label, item in [(kind, process), *members]:
                sample[label, "memory_mb", item.pid] = item.memory_info().rss / 1e6
                sample[label, "descriptors", item.pid] = item.num_fds()
                if label == "etcd":
                    sample[label, "peak_memory_mb", item.pid] = read_peak_memory_mb(item.pid)
    for index in range(PLACER_COUNT):
        byte_count = 0
        with contextlib.suppress(FileNotFoundError):
            byte_count = sum(path.stat().st_size for path in cluster.directory.get_placer_path(index).rglob("*"))
        sample["placer", "store_mb", index] = byte_count / 1e6
    return sample


async def collect_samples(cluster: LocalCluster, end_time: float, samples_path: Path) -> list[Sample]:
    """Also append each sample to `samples_path`, as a line of JSON."""
    samples = []
    while time.time() + SAMPLE_INTERVAL < end_time:
        await asyncio.sleep(SAMPLE_INTERVAL)
        process_ids = (await cluster.get_process_status()).process_ids
        samples.append(await asyncio.to_thread(measure_resources, cluster, process_ids))
        record = {"time": time.time(), "process_ids": process_ids, "values": list(samples[-1].items())}
        with samples_path.open("a") as file:
            print(json.dumps(record), file=file)
    return samples


def check_growth(key: tuple[str, str, int], statistic: str, thirds: list[float]) -> list[str]:
    kind, quantity, identifier = key
    if thirds[2] > MAX_GROWTH * max(thirds[:2]) + ALLOWANCES[quantity]:
        return [f"{quantity} of {kind} {identifier} is still growing: {statistic} {np.round(thirds, 1)}"]
    return []


def summarize_resources(samples: list[Sample]) -> tuple[dict[str, dict], list[str], list[str]]:
    """Return each quantity's peaks and medians in each third, the failures, and excesses of etcd's sampled peaks."""
    peaks, medians = defaultdict(list), defaultdict(list)
    failures, sampled_peak_excesses = [], []
    for key in sorted(set(samples[0]).intersection(*samples)):
        name = " ".join(key[:2])
        thirds = np.array_split([sample[key] for sample in samples], 3)
        peaks[name].append([float(part.max()) for part in thirds])
        medians[name].append([float(np.median(part)) for part in thirds])
        peak_excesses = check_growth(key, "peaks", peaks[name][-1])
        if name == "etcd memory_mb":
            sampled_peak_excesses += peak_excesses
            failures += check_growth(key, "medians", medians[name][-1])
        else:
            failures += peak_excesses
    table = {
        name: {
            "process_count": len(rows),
            "mean_peaks": np.mean(rows, axis=0).round(1).tolist(),
            "max_peaks": np.max(rows, axis=0).round(1).tolist(),
            "mean_medians": np.mean(medians[name], axis=0).round(1).tolist(),
        }
        for name, rows in peaks.items()
    }
    return table, failures, sampled_peak_excesses


async def run_soak(arguments: argparse.Namespace, directory: Path) -> dict:
    pipeline, inventory = make_grid_workload(arguments.seed, machines=arguments.workers_per_cluster)
    duration = arguments.minutes * 60
    timeline = [
        replace(event, target=None, targets=("power-0",))
        if event.action in (Action.CRASH, Action.RESTART) and event.all_targets != ("placer:0",)
        else event
        for event in draw_timeline(arguments.seed, inventory, round(duration / arguments.mean_interval), duration)
    ]
    options = ScenarioOptions(
        cluster=ClusterOptions(placer_count=PLACER_COUNT),
        load=LoadProfile(seed=arguments.seed, late_share=0.05),
        history_directory=directory / "history",
    )
    async with ScenarioRun(pipeline, inventory, options) as run:
        sampling = collect_samples(run.cluster, time.time() + timeline[-1].at_s, directory / "samples.jsonl")
        (report, failures), samples = await asyncio.gather(play_faults(run, timeline), sampling)
    resources, growth_failures, sampled_peak_excesses = summarize_resources(samples)
    return summarize_run(report, failures + growth_failures) | {
        "readings_per_second": round(report.readings_per_second),
        "complete_share": report.complete_share,
        "sampled_peak_excesses": sampled_peak_excesses,
        "resources": resources,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--minutes", type=float, default=30)
    parser.add_argument("--mean-interval", type=float, default=12.0, help="seconds between faults")
    parser.add_argument("--workers-per-cluster", type=int, default=1)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--output-directory", type=Path, help="keeps the history and the resource samples")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="ridethrough-soak-") as directory:
        summary = asyncio.run(run_soak(arguments, arguments.output_directory or Path(directory)))
    print(json.dumps(summary))
    sys.exit(bool(summary["failures"]))


if __name__ == "__main__":
    main()
