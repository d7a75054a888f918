"""Runs the full-size pipeline under random faults, and checks that memory, descriptors and the store stay bounded.

    python -m benchmarks.faults.soak --minutes 30

A restart would hide a leak, so crashes are confined to one power domain, and only the processes that ran throughout
are judged. A quantity is bounded if its peak in the last third of the run is close to its peak before that.

etcd's memory rises by 10 MB for a few seconds while a member rejoins, and a sample hits that interval by chance. So the
limit also applies to its exact peak and to its median. `sampled_peak_excesses` lists the failures that may be chance.

A worker that receives the root, or becomes its fallback, needs a link from each of about 50 senders. An early role
could hide a leak, so the limit applies both to every worker's total and to its `other_descriptors`: all but the links
between workers that the recorded epochs require. Their mean gets no allowance. See journal/descriptors.md.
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

from benchmarks.faults.fault_campaign import (
    PLACER_COUNT,
    draw_partial_partition,
    draw_timeline,
    play_faults,
    summarize_run,
)
from benchmarks.faults.required_links import RequiredLinks
from ridethrough.model.epoch import decode_epoch
from ridethrough.model.graph import build_graph
from ridethrough.model.pipeline import Pipeline
from ridethrough.model.scenario import Action
from ridethrough.testbed.cluster import ClusterOptions, LocalCluster
from ridethrough.testbed.history.files import read_history
from ridethrough.testbed.history.records import EpochObserved
from ridethrough.testbed.load.profile import LoadProfile
from ridethrough.testbed.scenario import ScenarioOptions, ScenarioRun
from ridethrough.testbed.workload import make_grid_workload

SAMPLE_INTERVAL = 10.0
MAX_GROWTH = 1.1
# On top of MAX_GROWTH.
ALLOWANCES = {"memory_mb": 4, "peak_memory_mb": 4, "descriptors": 16, "other_descriptors": 16, "store_mb": 4}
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


async def collect_samples(cluster: LocalCluster, end_time: float, samples_path: Path) -> None:
    """Write each sample to `samples_path`, as a line of JSON."""
    samples_path.write_text("")
    while time.time() + SAMPLE_INTERVAL < end_time:
        await asyncio.sleep(SAMPLE_INTERVAL)
        process_ids = (await cluster.get_process_status()).process_ids
        sample = await asyncio.to_thread(measure_resources, cluster, process_ids)
        record = {"time": time.time(), "process_ids": process_ids, "values": list(sample.items())}
        with samples_path.open("a") as file:
            print(json.dumps(record), file=file)


def read_samples(directory: Path, pipeline: Pipeline) -> list[Sample]:
    """Return the samples of the run in `directory`, with each worker's `other_descriptors`."""
    observations = [record for record in read_history(directory / "history") if isinstance(record, EpochObserved)]
    required = RequiredLinks([(item.time, decode_epoch(item.data)) for item in observations], build_graph(pipeline))
    samples = []
    for record in map(json.loads, (directory / "samples.jsonl").read_text().splitlines()):
        sample = {tuple(key): value for key, value in record["values"]}
        for name, process_id in record["process_ids"].items():
            if (descriptor_count := sample.get(("worker", "descriptors", process_id))) is not None:
                cluster_name, index = name.removeprefix("worker:").rsplit("/", 1)
                link_count = required.count_links(cluster_name, int(index), record["time"])
                sample["worker", "other_descriptors", process_id] = descriptor_count - link_count
        samples.append(sample)
    return samples


def check_growth(key: tuple[str, str, int], statistic: str, thirds: list[float]) -> list[str]:
    kind, quantity, identifier = key
    if thirds[2] > MAX_GROWTH * max(thirds[:2]) + ALLOWANCES[quantity]:
        return [f"{quantity} of {kind} {identifier} is still growing: {statistic} {np.round(thirds, 1)}"]
    return []


def summarize_resources(samples: list[Sample]) -> tuple[dict[str, dict], list[str], dict[str, list[str]]]:
    """Return each quantity's peaks and medians in each third, the failures, and the replaced rules' verdicts."""
    peaks, medians = defaultdict(list), defaultdict(list)
    failures, excesses = [], {"sampled_peak_excesses": [], "total_descriptor_excesses": []}
    for key in sorted(set(samples[0]).intersection(*samples)):
        name = " ".join(key[:2])
        thirds = np.array_split([sample[key] for sample in samples], 3)
        peaks[name].append([float(part.max()) for part in thirds])
        medians[name].append([float(np.median(part)) for part in thirds])
        peak_excesses = check_growth(key, "peaks", peaks[name][-1])
        if name == "etcd memory_mb":
            excesses["sampled_peak_excesses"] += peak_excesses
            failures += peak_excesses + check_growth(key, "medians", medians[name][-1])
        elif name == "worker descriptors":
            excesses["total_descriptor_excesses"] += peak_excesses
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
    # A leak in the worker's code affects every worker, whereas an assignment only moves links between them.
    if (row := table.get("worker other_descriptors")) and row["process_count"] > 1:
        *earlier_peaks, last_peak = row["mean_peaks"]
        if last_peak > MAX_GROWTH * max(earlier_peaks):
            failures.append(f"other_descriptors of the workers are still growing: mean peaks {row['mean_peaks']}")
        failures += excesses["total_descriptor_excesses"]
    return table, failures, excesses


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
        partition = draw_partial_partition(arguments.seed, inventory)
        (report, failures), _ = await asyncio.gather(play_faults(run, timeline, partition), sampling)
    resources, growth_failures, excesses = summarize_resources(read_samples(directory, pipeline))
    return summarize_run(report, failures + growth_failures) | {
        "readings_per_second": round(report.readings_per_second),
        "complete_share": report.complete_share,
        **excesses,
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
