"""Compares the CPU time from one Kafka topic to results with Flink's, alternately, and checks every result.

    python -m benchmarks.peers.kafka_comparison [json] [arrow]

The broker and the senders run throughout and are not counted. A gateway copy, five workers and one placer are.
"""

import argparse
import asyncio
import contextlib
import json
import math
import statistics
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import psutil

from benchmarks.ingestion import ingest
from benchmarks.ingestion.gateway_load import KAFKA_TOPIC, run_senders
from benchmarks.peers.flink.kafka_job import KafkaJob, build_command

FLINK_JOBS = {
    "json": {"flink-plain": "plain", "flink-pre-aggregating": "json"},
    "arrow": {"flink-pre-aggregating": "arrow"},
}
SETTLING_SECONDS = 10


def measure_flink(job, model, duration_s):
    """Return the CPU seconds per million readings."""
    job.toggle_job()
    time.sleep(SETTLING_SECONDS - time.time() % 1)
    windows, process = range(round(time.time()), round(time.time()) + duration_s), psutil.Process(job.process.pid)
    initial_seconds = sum(process.cpu_times()[:2])
    time.sleep(windows.stop - time.time())
    cpu_seconds = sum(process.cpu_times()[:2]) - initial_seconds
    time.sleep(3)
    job.toggle_job()
    for window in windows:
        counts, (count, value_sum) = model.compute_counts(window), job.results.get(window, (0, 0.0))
        if count != counts.sum() or not math.isclose(value_sum, counts @ model.compute_means(window)[0], rel_tol=1e-11):
            sys.exit(f"Flink has {count} readings and the sum {value_sum} in window {window}; {counts.sum()} were sent")
    return cpu_seconds * 1e6 / sum(job.results[window][0] for window in windows)


def compare_encoding(encoding, command, arguments):
    options = ingest.create_parser().parse_args(["--no-archive", "--duration", str(arguments.duration)])
    traffic, costs, lost_seconds = ingest.CASES[f"kafka-{encoding}"], defaultdict(list), []
    model, inventory = ingest.make_workload(traffic, options)
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        settings, brokers = ingest.configure_gateway(traffic, model.index.pipeline, directory, options, stack)
        stack.enter_context(run_senders(model, traffic, brokers, None))
        command = [*command, brokers[0], KAFKA_TOPIC, str(traffic.sender_count)]
        jobs = {name: stack.enter_context(KafkaJob([*command, job])) for name, job in FLINK_JOBS[encoding].items()}
        for delay in (arguments.warm_up, 1):
            for job in jobs.values():
                job.toggle_job()
            time.sleep(delay)
        for _ in range(arguments.rounds):
            for name, job in jobs.items():
                costs[name].append(round(measure_flink(job, model, arguments.duration), 3))
            figures = asyncio.run(ingest.measure_cluster(traffic, model, inventory, settings, None, options))
            if figures["wrong_results"]:
                sys.exit(f"{figures['wrong_results']} results are wrong")
            costs["ridethrough"].append(figures["cpu_seconds_per_million"])
            lost_seconds.append(figures["lost_coverage_seconds"])
    medians = {name: statistics.median(values) for name, values in costs.items()}
    return {
        "encoding": encoding,
        "cpu_seconds_per_million": costs,
        "readings_per_core_ratio": {name: round(medians[name] / medians["ridethrough"], 2) for name in jobs},
        "lost_coverage_seconds": lost_seconds,
        "last_cores": figures["cores"],
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("encodings", nargs="*", metavar="ENCODING", help="default: json and arrow")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--duration", type=int, default=15)
    parser.add_argument("--warm-up", type=int, default=120, help="seconds for which Flink runs first")
    arguments, command = parser.parse_args(), build_command()
    for encoding in arguments.encodings or FLINK_JOBS:
        print(json.dumps(compare_encoding(encoding, command, arguments)), flush=True)


if __name__ == "__main__":
    main()
