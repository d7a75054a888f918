"""Runs each shape of traffic through the loss of the root's power domain, checks every result, and measures producers.

python -m benchmarks.main_job.traffic_shapes [SHAPE ...] [--sources N] [--command PATH_OF_ANOTHER_RIDETHROUGH]
"""

import argparse
import contextlib
import json
import math
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import msgspec
import numpy as np
import psutil
from msgspec.structs import replace

from ridethrough.testbed.history.checker import check_history
from ridethrough.testbed.history.files import read_history
from ridethrough.testbed.workload import make_grid_workload
from tests.pipelines import make_mixed_devices

SAMPLE_SECONDS = 10
FAULT_TARGET = "root:power"


def make_many_metrics(pipeline):
    sources = tuple(replace(source, rate=2) for source in pipeline.sources)
    return replace(pipeline, metrics=tuple(f"metric-{index}" for index in range(32)), sources=sources)


# The pipeline, and the number of producers.
SHAPES = {
    "reference": (lambda pipeline: pipeline, 4),
    "mixed-devices": (make_mixed_devices, 4),
    "32-metrics": (make_many_metrics, 4),
    "60-second-windows": (lambda pipeline: replace(pipeline, window_ms=60_000), 1),
    "15-minute-windows": (lambda pipeline: replace(pipeline, window_ms=900_000), 1),
}


def read_cpu_seconds(process):
    """A process that has ended counts among its parent's children."""
    with contextlib.suppress(psutil.NoSuchProcess):
        return sum(process.cpu_times()[:4])
    return 0.0


def read_counters(processes, producers):
    """Return the time, the CPU seconds of all processes, and the producers' CPU seconds and bytes written."""
    cpu_seconds = [sum(map(read_cpu_seconds, group)) for group in (processes, producers)]
    return np.array([time.monotonic(), *cpu_seconds, sum(process.io_counters().write_chars for process in producers)])


def is_producer(process):
    """A load generator has its history file open."""
    with contextlib.suppress(psutil.Error):
        return any(Path(file.path).name.startswith("producer-") for file in process.open_files())


def sample_processes(scenario, figures):
    """Measure `SAMPLE_SECONDS` before the fault, and the largest producer until the end."""
    root = psutil.Process(scenario.pid)
    while not any(map(is_producer, root.children(recursive=True))):
        time.sleep(1)
    time.sleep(5)
    processes = root.children(recursive=True)
    producers = list(filter(is_producer, processes))
    before = read_counters(processes, producers)
    time.sleep(SAMPLE_SECONDS)
    seconds, *totals = read_counters(processes, producers) - before
    rates = (np.array(totals) * [1, 1, 8e-6] / seconds).round(2)
    figures.update(zip(("cores", "generator_and_producer_cores", "producer_mbit_s"), rates, strict=True))
    with contextlib.suppress(psutil.NoSuchProcess):
        while scenario.poll() is None:
            sizes = [process.memory_info().rss >> 20 for process in producers]
            figures["producer_mib"] = max(figures.get("producer_mib", 0), *sizes)
            time.sleep(0.2)


def measure_shape(name, source_count, cluster_count, command):
    pipeline, inventory = make_grid_workload(
        1,
        source_count=source_count,
        readings_per_second=50 * source_count,
        operator_count=source_count * 3 // 40,
        cluster_count=cluster_count,
        machines=1,
    )
    make_shape, producer_count = SHAPES[name]
    pipeline = make_shape(pipeline)
    window_s = pipeline.window_ms / 1000
    fault_time = math.ceil(19 / window_s) * window_s - 0.05
    timeline = [{"at_s": fault_time, "action": "crash", "target": FAULT_TARGET}]
    documents = (
        {
            key: value for key, value in msgspec.to_builtins(pipeline).items() if value != ()
        },  # as older commands read it
        inventory,
        {"duration_s": fault_time + (7 if window_s < 7 else 0), "timeline": timeline},
    )
    figures = {"shape": name}
    with tempfile.TemporaryDirectory() as directory:
        paths = [Path(directory, f"{index}.json") for index in range(len(documents))]
        for path, document in zip(paths, documents, strict=True):
            path.write_bytes(msgspec.json.encode(document))
        data_directory = Path(directory, "data")
        options = ["--placers", "5", "--producers", str(producer_count), "--json", "--data-dir", data_directory]
        with subprocess.Popen([command, "scenario", *paths, *options], stdout=subprocess.PIPE) as scenario:
            threading.Thread(target=sample_processes, args=(scenario, figures), daemon=True).start()
            report = json.load(scenario.stdout)
        if window_s >= 7:  # the scenario's report omits the window in which the load stops
            start_time, history = report["start_time"], read_history(data_directory / "history")
            figures_of_window = check_history(history, start_time, start_time + math.ceil(fault_time))
            report |= msgspec.to_builtins(figures_of_window) | {"violations": report["violations"]}
    keys = ("readings_per_second", "window_count", "epoch_count", "lost_coverage_seconds", "latency_ms", "violations")
    return figures | {key: report[key] for key in keys}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("shapes", nargs="*", metavar="SHAPE", help=f"default: all of {', '.join(SHAPES)}")
    parser.add_argument("--sources", type=int, default=40_000)
    parser.add_argument("--clusters", type=int, default=60)
    parser.add_argument("--command", default=Path(sys.executable).with_name("ridethrough"))
    arguments = parser.parse_args()
    violation_count = 0
    for name in arguments.shapes or SHAPES:
        figures = measure_shape(name, arguments.sources, arguments.clusters, arguments.command)
        print(json.dumps(figures), flush=True)
        violation_count += len(figures["violations"])
    sys.exit(violation_count > 0)


if __name__ == "__main__":
    main()
