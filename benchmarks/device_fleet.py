"""Runs one host's part of a gateway tier that reads one C37.118.2 connection for each substation and gateway copy.

    python -m benchmarks.device_fleet --host-index I --start-time UNIX_SECONDS --credentials DIRECTORY \
        --hosts HOST ... --device-hosts HOST ...

Start it on every host, with a copy of the directory from `ridethrough fleet init`. I counts through both lists.
The last of `--hosts` deploys, checks every result and prints the losses. The others have the clusters, and print their
gateways' CPU use. After a steady period, the root's power domain fails in each way, with its gateways.
"""

import argparse
import asyncio
import contextlib
import dataclasses
import json
import statistics
import sys
import tempfile
import time
from pathlib import Path

import psutil

import ridethrough
from benchmarks import ingest
from benchmarks.gateway_load import PMU_FRAME_RATE, ResultLog, run_senders
from ridethrough.deployment.gateway_tier import plan_gateway_tier
from ridethrough.model.scenario import REVERSALS, Action
from ridethrough.testbed.cluster import ClusterOptions, LocalCluster
from ridethrough.testbed.hosting.configuration import FleetOptions
from ridethrough.testbed.timeline import sleep_until

STEADY_SECONDS, OUTAGE_SECONDS, FAULT_INTERVAL_SECONDS = 20, 4, 30
FAULT_PHASE = 0.95


def list_fault_windows(arguments):
    first = arguments.start_time + STEADY_SECONDS + 3
    return {action: first + index * FAULT_INTERVAL_SECONDS for index, action in enumerate(arguments.faults)}


async def run_cluster_host(cluster, client, pipeline, arguments):
    await sleep_until(arguments.start_time)
    process_ids = (await cluster.get_process_status()).process_ids
    processes = {name: psutil.Process(process_id) for name, process_id in process_ids.items()}
    initial_seconds = ingest.read_cpu_seconds(processes)
    await asyncio.sleep(STEADY_SECONDS)
    seconds = ingest.read_cpu_seconds(processes) - initial_seconds
    sizes = {name: process.memory_info().rss >> 20 for name, process in processes.items() if "gateway" in name}
    cores = {kind: round(value / STEADY_SECONDS, 3) for kind, value in seconds.items()}
    print(json.dumps({"mib": sizes, "cores": cores}), flush=True)
    for action, window in list_fault_windows(arguments).items():
        await sleep_until(window - 1)
        domain = await ingest.find_root_domain(client, pipeline)
        await sleep_until(window + FAULT_PHASE)
        await cluster.inject_fault(action, domain)
        await asyncio.sleep(OUTAGE_SECONDS)
        await cluster.inject_fault(REVERSALS[action], domain)


async def run_coordinator(cluster, client, model, traffic, arguments):
    await cluster.wait_until_ready(arguments.start_time - time.time())
    await client.admin.deploy(model.index.pipeline)
    with contextlib.closing(ResultLog(client, model, traffic)) as log:
        windows = range(arguments.start_time, arguments.start_time + STEADY_SECONDS)
        figures = {"lost_coverage_seconds": {"steady": round(await log.measure_loss(windows), 4)}}
        latencies = [round(log.results[window].latency_ms) for window in windows if window in log.results]
        figures |= {"median_latency_ms": statistics.median(latencies or [0]), "max_latency_ms": max(latencies or [0])}
        print(json.dumps(figures), flush=True)
        for action, window in list_fault_windows(arguments).items():
            loss = await log.measure_loss(range(window - 1, window + FAULT_INTERVAL_SECONDS - 3))
            figures["lost_coverage_seconds"][action] = round(loss, 4)
        partial = {window - windows.start: round(result.coverage, 4) for window, result in log.results.items()}
        figures["partial_windows"] = {offset: coverage for offset, coverage in partial.items() if coverage < 1}
        figures |= {"result_count": len(log.results), "wrong_results": log.count_wrong_results()}
    print(json.dumps(figures), flush=True)
    return figures["wrong_results"]


async def run_host(arguments):
    traffic = dataclasses.replace(
        ingest.CASES["c37118-devices"],
        readings_per_second=arguments.devices * PMU_FRAME_RATE,
        sender_count=arguments.senders,
        frames_per_write=arguments.frames_per_write,
    )
    options = ingest.create_parser().parse_args(["--clusters", str(arguments.clusters), "--no-archive"])
    model, inventory = ingest.make_workload(traffic, options)
    ports = range(arguments.base_port + 500, arguments.base_port + 500 + arguments.senders)
    end_time = arguments.start_time + STEADY_SECONDS + 3 + len(arguments.faults) * FAULT_INTERVAL_SECONDS
    if (device_index := arguments.host_index - len(arguments.hosts)) >= 0:
        with run_senders(model, traffic, [f"{arguments.device_hosts[device_index]}:{port}" for port in ports], None):
            return await sleep_until(end_time)
    with tempfile.TemporaryDirectory() as directory:
        addresses = [f"{host}:{port}" for port in ports for host in arguments.device_hosts]
        paths = ingest.write_tier(traffic, model.index.pipeline, Path(directory), addresses, options)
        tier = plan_gateway_tier(inventory, *paths, arguments.shards)
        fleet = FleetOptions(
            hosts=tuple(arguments.hosts),
            host_index=arguments.host_index,
            credentials_directory=arguments.credentials,
            start_time=arguments.start_time,
            base_port=arguments.base_port,
            subscriber_host_count=1,
        )
        cluster = LocalCluster(
            inventory, ClusterOptions(placer_count=5, fleet=fleet, **ingest.describe_gateways(tier)), arguments.data_dir
        )
        try:
            await cluster.start()
            async with ridethrough.connect(cluster.client_config) as client:
                if arguments.host_index == len(arguments.hosts) - 1:
                    return await run_coordinator(cluster, client, model, traffic, arguments)
                await run_cluster_host(cluster, client, model.index.pipeline, arguments)
                await sleep_until(end_time)
        finally:
            await cluster.stop()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--hosts", nargs="+", required=True)
    parser.add_argument("--device-hosts", nargs="+", required=True)
    parser.add_argument("--host-index", type=int, required=True)
    parser.add_argument("--start-time", type=int, required=True, help="leave a minute for the connections")
    parser.add_argument("--credentials", type=Path, required=True)
    parser.add_argument("--base-port", type=int, default=7000)
    parser.add_argument("--devices", type=int, default=40_000)
    parser.add_argument("--clusters", type=int, default=16)
    parser.add_argument("--shards", type=int, help="default: as `configure` chooses")
    parser.add_argument("--senders", type=int, default=2, help="processes on each device host")
    parser.add_argument("--frames-per-write", type=int, default=1, help="more spare a network with a low packet rate")
    parser.add_argument("--faults", nargs="*", type=Action, default=[Action.CRASH, Action.PAUSE, Action.PARTITION])
    parser.add_argument("--data-dir", help="keeps the logs")
    sys.exit(asyncio.run(run_host(parser.parse_args())))


if __name__ == "__main__":
    main()
