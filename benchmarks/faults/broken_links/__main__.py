"""Measures the cost of cut, lossy and narrow links with real packets.

It runs `ridethrough fleet run` with TLS on every host, applies one fault after another, checks every result, and prints
one JSON line per fault. Coverage and epochs include the heal. It needs `ip`, `tc` and `nft`.

In network namespaces of one machine, without root privileges:

    python -m benchmarks.faults.broken_links local --round-trip-ms 40 --faults loss_everywhere loss_everywhere_and_crash

On separate machines, as root, with the same options for both commands. --hosts lists the same number of IPv4 addresses
for each power domain, then the load hosts, then the subscriber's host. The round trip and the congestion control are
those of your network.

    python -m benchmarks.faults.broken_links host --hosts A,B,... --index N --start-time UNIX_TIME \\
        --credentials credentials --data-directory data --history-directory history
    python -m benchmarks.faults.broken_links merge histories
"""

import argparse
import asyncio
import json
import math
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from benchmarks.faults.broken_links.faults import FAULTS, compute_fault_offset
from benchmarks.faults.broken_links.host import HostRun, Measurement, read_measurements
from benchmarks.faults.broken_links.namespace_network import ISOLATION_COMMAND, NamespaceNetwork
from ridethrough.deployment.credentials import ensure_credentials
from ridethrough.testbed.report import ScenarioReport, check_run

POWER_DOMAIN_COUNT = 5
COMPILE_PROGRAM = """
from ridethrough.client.producer import api
from ridethrough.placer.planning import kernel_loading
from ridethrough.worker import server
api.load_kernels()
server.load_kernels()
kernel_loading.load_kernels()
"""
SHARED_DEFAULTS = {
    "fault_seconds": 60,
    "heal_seconds": 20,
    "seed": 1,
    "sources": 40_000,
    "operators": 3000,
    "clusters": 60,
    "workers_per_cluster": 3,
    "placers": 5,
    "load_hosts": 1,
    "window_ms": 1000,
    "deadline_ms": 1000,
}


def run_in_namespaces(arguments: argparse.Namespace) -> None:
    if os.getpid() != 1:
        subprocess.run([sys.executable, "-c", COMPILE_PROGRAM], check=True)
        os.execvp(ISOLATION_COMMAND[0], [*ISOLATION_COMMAND, sys.executable, *sys.orig_argv[1:]])
    host_count = POWER_DOMAIN_COUNT * arguments.hosts_per_domain + arguments.load_hosts + 1
    network = NamespaceNetwork(host_count, arguments.round_trip_ms / 1000)
    with tempfile.TemporaryDirectory(prefix="ridethrough-links-") as temporary_directory:
        directory = (arguments.output_directory or Path(temporary_directory)).absolute()
        command = [sys.executable, "-m", __package__, "host", "--faults", *arguments.faults]
        command += ["--phases", *map(str, arguments.phases), "--hosts", ",".join(network.addresses)]
        command += [f"--{name.replace('_', '-')}={getattr(arguments, name)}" for name in SHARED_DEFAULTS]
        command += [f"--credentials={ensure_credentials(directory / 'credentials').directory}"]
        command += [f"--start-time={math.ceil(time.time()) + arguments.startup_seconds}"]
        processes = []
        for index in range(host_count):
            paths = [f"--data-directory={directory}/data-{index}", f"--history-directory={directory}/histories/{index}"]
            with (directory / f"host-{index}.log").open("wb") as log:
                host_command = [*network.get_command_prefix(index), *command, f"--index={index}", *paths]
                processes.append(subprocess.Popen(host_command, stdout=log, stderr=log))
        for index, process in enumerate(processes):
            if process.wait():
                sys.exit(f"host {index} failed: {(directory / f'host-{index}.log').read_text()}")
        print_summaries(directory / "histories", arguments)


def summarize_results(report: ScenarioReport, start_time: float, arguments: argparse.Namespace) -> dict:
    heal_time = start_time + arguments.fault_seconds
    end_time = heal_time + arguments.heal_seconds
    points = [
        point
        for point in report.series
        if start_time < (point.window_end_ms + arguments.deadline_ms) / 1000 <= end_time
    ]
    latencies = [point.latency_ms or math.inf for point in points if point.window_end_ms / 1000 < heal_time]
    return {
        "window_count": len(points),
        "lost_coverage_seconds": round(sum(point.lost_coverage for point in points) * arguments.window_ms / 1000, 4),
        "median_latency_ms": round(statistics.median(latencies), 0),
        "max_latency_ms": round(max(latencies), 0),
        "epochs": [epoch.cause[:60] for epoch in report.epochs if start_time < epoch.observed_ms / 1000 <= end_time],
    }


def summarize_measurements(measurements: tuple[Measurement, ...]) -> dict:
    cores = sum((Counter(item.cores) for item in measurements), Counter())
    socket_counts = [count for item in measurements for count in item.worker_socket_counts]
    producer_rate = sum(item.sent_bits_per_second for item in measurements if item.is_load_host)
    return {
        "dropped_packets": sum(item.dropped_packets for item in measurements),
        "producer_mbit_per_second": round(producer_rate / 1e6, 1),
        "total_mbit_per_second": round(sum(item.sent_bits_per_second for item in measurements) / 1e6, 1),
        "cores": {kind: round(count, 2) for kind, count in sorted(cores.items())},
        "worker_sockets": {"median": statistics.median(socket_counts), "max": max(socket_counts)},
    }


def print_summaries(directory: Path, arguments: argparse.Namespace) -> None:
    report = check_run(directory)
    errors = [f"violation: {violation.message}" for violation in report.violations]
    for index, (fault, measurements) in enumerate(zip(arguments.faults, read_measurements(directory), strict=True)):
        if len(measurements) != report.host_count:
            errors.append(
                f"fault {index} ({fault}) is invalid: {len(measurements)} of {report.host_count} hosts finished"
            )
        if len({tuple(item.domains[:3]) for item in measurements}) > 1:
            errors.append(f"fault {index} ({fault}) is invalid: the hosts applied it to different domains")
        offset = compute_fault_offset(index, arguments)
        row = {"fault": fault, "phase": round(offset % 1, 2)}
        row |= summarize_results(report, report.start_time + offset, arguments)
        print(json.dumps(row | summarize_measurements(measurements)))
    if errors:
        sys.exit("\n".join(errors))


def parse_arguments() -> argparse.Namespace:
    shared = argparse.ArgumentParser(add_help=False)
    shared.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS)[:-2])
    shared.add_argument("--phases", nargs="+", type=float, default=(0.95, 0.05, 0.25, 0.5, 0.75), help="in rotation")
    for name, default in SHARED_DEFAULTS.items():
        shared.add_argument(f"--{name.replace('_', '-')}", type=int, default=default, help=f"default: {default}")
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    local, host, merge = (commands.add_parser(name, parents=[shared]) for name in ("local", "host", "merge"))
    for name, default in {"startup-seconds": 60, "round-trip-ms": 20, "hosts-per-domain": 2}.items():
        local.add_argument(f"--{name}", type=int, default=default, help=f"default: {default}")
    local.add_argument("--output-directory", type=Path, help="keeps the logs and the histories")
    for name, kind in {"hosts": str, "index": int, "start-time": int, "credentials": Path}.items():
        host.add_argument(f"--{name}", type=kind, required=True, help="as for `ridethrough fleet run`")
    for name in ("data-directory", "history-directory"):
        host.add_argument(f"--{name}", type=Path, required=True, help="must not exist")
    merge.add_argument("directory", type=Path, help="contains every host's --history-directory")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    if arguments.command == "local":
        run_in_namespaces(arguments)
    elif arguments.command == "host":
        asyncio.run(HostRun(arguments).run_faults())
    else:
        print_summaries(arguments.directory, arguments)


if __name__ == "__main__":
    main()
