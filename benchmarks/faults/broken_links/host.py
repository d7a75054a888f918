"""One host's part of a run: its processes, its share of each fault, and its measurements."""

import argparse
import asyncio
import contextlib
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

import msgspec
import numpy as np
import psutil

import ridethrough
from benchmarks.faults.broken_links.faults import FAULTS, compute_fault_offset
from benchmarks.faults.broken_links.host_network import HostNetwork
from ridethrough.model.documents.writing import write_document
from ridethrough.model.epoch import Epoch
from ridethrough.model.scenario import Scenario
from ridethrough.testbed.hosting.control import DataDirectory, StatusRequest, send_request
from ridethrough.testbed.hosting.topology import NodeKind
from ridethrough.testbed.injector import inject_fault
from ridethrough.testbed.timeline import sleep_until
from ridethrough.testbed.workload import make_grid_workload

MEASUREMENTS_NAME = "measurements.json"
BASELINE_SECONDS = 3  # before each fault; every host also selects the domains by the epoch at its start


class Measurement(msgspec.Struct):
    """One host's figures while one fault lasts."""

    domains: list[str]  # the root's, and then the others in descending order of operators
    dropped_packets: int
    sent_bits_per_second: float
    is_load_host: bool
    cores: dict[str, float]  # by kind of process, without those that the fault crashes
    worker_socket_counts: list[int]


class HostRun:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self._arguments, self._index = arguments, arguments.index
        self._addresses = arguments.hosts.split(",")
        self._data_directory = DataDirectory(arguments.data_directory.absolute())
        self._pipeline, self._inventory = make_grid_workload(
            arguments.seed,
            source_count=arguments.sources,
            readings_per_second=50 * arguments.sources,
            operator_count=arguments.operators,
            cluster_count=arguments.clusters,
        )
        lengths = {"window_ms": arguments.window_ms, "deadline_ms": arguments.deadline_ms}
        self._pipeline = msgspec.structs.replace(self._pipeline, **lengths)
        self._network = HostNetwork(self._addresses[self._index])
        self._epochs: list[Epoch] = []

    async def run_faults(self) -> None:
        arguments = self._arguments
        with contextlib.ExitStack() as cleanup:
            cleanup.callback(self._network.restore_settings)
            process = cleanup.enter_context(self._start_processes())
            cleanup.callback(process.terminate)
            await sleep_until(arguments.start_time)
            if process.poll() is not None:
                raise RuntimeError(f"`fleet run` exited with status {process.returncode} before the start time")
            cleanup.callback(asyncio.create_task(self._watch_epochs()).cancel)
            measurements = []
            for index, name in enumerate(arguments.faults):
                measurements.append(
                    await self._run_fault(name, arguments.start_time + compute_fault_offset(index, arguments))
                )
            (arguments.history_directory / MEASUREMENTS_NAME).write_bytes(msgspec.json.encode(measurements))
            if await asyncio.to_thread(process.wait):
                raise RuntimeError(f"`fleet run` exited with status {process.returncode}")

    def _start_processes(self) -> subprocess.Popen:
        arguments, directory = self._arguments, self._data_directory.path
        directory.mkdir(parents=True, mode=0o700)
        scenario = Scenario(duration_s=compute_fault_offset(len(arguments.faults), arguments) + 1)
        paths = [directory / f"benchmark-{name}.json" for name in ("pipeline", "inventory", "scenario")]
        for document, path in zip((self._pipeline, self._inventory, scenario), paths, strict=True):
            write_document(document, path)
        names = ("hosts", "index", "credentials", "start_time", "placers", "workers_per_cluster", "load_hosts")
        options = {name.replace("_", "-"): getattr(arguments, name) for name in names}
        options |= {"data-dir": directory, "history-dir": arguments.history_directory, "subscriber-hosts": 1}
        command = [sys.executable, "-m", "ridethrough", "fleet", "run", *paths]
        return subprocess.Popen([*command, *(f"--{name}={value}" for name, value in options.items())])

    async def _watch_epochs(self) -> None:
        async with ridethrough.connect(self._data_directory.client_config_path) as client:
            async for record in client.watch_epochs():
                self._epochs.append(record.epoch)

    async def _run_fault(self, name: str, start_time: float) -> Measurement:
        fault, network = FAULTS[name], self._network
        await sleep_until(start_time - BASELINE_SECONDS - 0.5)
        required_bandwidth = max(await self._measure_bit_rates(BASELINE_SECONDS))
        domains = self._rank_domains(start_time - BASELINE_SECONDS)
        named_domains = dict(zip(("root", "second", "third"), domains, strict=False))
        groups = self._list_host_groups(named_domains)
        losses = {
            self._addresses[host]: fault.loss_percent
            for senders, receivers in fault.list_directions()
            if any(self._index in groups[group] for group in receivers)
            for group in senders
            for host in groups[group]
        }
        await sleep_until(start_time)
        async with contextlib.AsyncExitStack() as reversals:
            network.set_packet_loss(losses)
            reversals.callback(network.set_packet_loss, {})
            dropped_count = network.count_dropped_packets()
            if fault.narrow_group and self._index in groups[fault.narrow_group]:
                network.set_bandwidth(required_bandwidth / 3)
                reversals.callback(network.set_bandwidth, None)
            process_ids = (await send_request(self._data_directory, StatusRequest())).process_ids
            processes = {name: psutil.Process(process_id) for name, process_id in process_ids.items()}
            if fault.crash_target:
                targets = [named_domains.get(fault.crash_target, fault.crash_target)]
                for node in (await inject_fault(self._data_directory, "crash", targets, {})).nodes:
                    processes.pop(node.name, None)
                reversals.push_async_callback(inject_fault, self._data_directory, "restart", targets, {})
            cpu_seconds, duration = (
                _sum_cpu_seconds(processes),
                start_time + self._arguments.fault_seconds - time.time(),
            )
            sent_rate, _ = await self._measure_bit_rates(duration)
            dropped_count = network.count_dropped_packets() - dropped_count
        return Measurement(
            domains,
            dropped_count,
            sent_rate,
            self._index in groups["producers"],
            {kind: seconds / duration for kind, seconds in (_sum_cpu_seconds(processes) - cpu_seconds).items()},
            [len(item.net_connections("tcp")) for name, item in processes.items() if name.startswith("worker:")],
        )

    def _rank_domains(self, epoch_time: float) -> list[str]:
        earlier_epochs = [epoch for epoch in self._epochs if epoch.created_ms <= epoch_time * 1000]
        epoch, pipeline = (earlier_epochs or self._epochs[:1])[-1], self._pipeline
        clusters = epoch.find_clusters(epoch.operator_slots)
        root_cluster = clusters[[item.name for item in pipeline.operators].index(pipeline.outputs[0].operator)]
        members = {
            domain.name: list(self._inventory.find_clusters(domain.name))
            for domain in self._inventory.failure_domains
            if domain.kind == "power"
        }
        return sorted(
            members, key=lambda name: (root_cluster not in members[name], -np.isin(clusters, members[name]).sum())
        )

    def _list_host_groups(self, named_domains: dict[str, str]) -> dict[str, set[int]]:
        topology = self._data_directory.read_topology()
        nodes = {
            group: [topology.nodes[key] for key in topology.find_node_ids([name])]
            for group, name in named_domains.items()
        }
        nodes |= {"producers": topology.list_nodes(NodeKind.PRODUCER), "all": list(topology.nodes)}
        nodes["subscriber"] = topology.list_nodes(NodeKind.SUBSCRIBER)
        return {group: {node.host_index for node in members} for group, members in nodes.items()}

    async def _measure_bit_rates(self, seconds: float) -> list[float]:
        """Return the bits per second that this host sends and receives."""
        previous_counts = self._network.count_bytes()
        await asyncio.sleep(seconds)
        counts = zip(previous_counts, self._network.count_bytes(), strict=True)
        return [8 * (end - start) / seconds for start, end in counts]


def _sum_cpu_seconds(processes: dict[str, psutil.Process]) -> Counter[str]:
    """Return the total of each kind of process, with its descendants."""
    totals: Counter[str] = Counter()
    for name, process in processes.items():
        for member in (process, *process.children(recursive=True)):
            with contextlib.suppress(psutil.NoSuchProcess):
                totals[name.partition(":")[0]] += sum(member.cpu_times()[:4])
    return totals


def read_measurements(directory: Path) -> list[tuple[Measurement, ...]]:
    """Return every host's measurement of each fault."""
    paths = sorted(directory.rglob(MEASUREMENTS_NAME))
    return list(zip(*(msgspec.json.decode(path.read_bytes(), type=list[Measurement]) for path in paths), strict=True))
