"""Times the placers' reaction to the loss of the root's power domain, at sizes whose data plane exceeds one machine.

    python -m benchmarks.control_plane.reaction [--scale 10] [--seeds 1 2 3] [--generator SCRIPT]

The five placers and etcd are real, and every worker has a TLS link to each. The workers are emulated: they register,
answer probes and send relay reports, but run no operator. Times are in seconds from the fault.
"""

import argparse
import asyncio
import contextlib
import json
import math
import multiprocessing
import os
import signal
import tempfile
import time
from functools import partial
from pathlib import Path

import ridethrough
from benchmarks.main_job import trials
from ridethrough.deployment.credentials import ensure_credentials
from ridethrough.process.children import exit_with_parent
from ridethrough.process.setup import run_process, wait_for_shutdown
from ridethrough.testbed.cluster import ClusterOptions, LocalCluster
from ridethrough.testbed.hosting.configuration import FleetOptions
from ridethrough.testbed.hosting.nodes import NodeRunner
from ridethrough.transport import messages
from ridethrough.transport.feed import EpochFeed
from ridethrough.transport.keychain import Keychain
from ridethrough.transport.pool import LinkPool
from ridethrough.transport.tcp import TcpNetwork
from ridethrough.worker.relay import Relay

CLUSTERS_PER_PROCESS = 40
CALM_SECONDS = 8  # for the probe timeout to fall again after thousands of handshakes
SETTLE_SECONDS = 4.0  # after the last epoch; repairs are prepared by then


class WorkerNetwork:
    """Opens links of a shared network under one emulated worker's key."""

    def __init__(self, network):
        self.network, self.keychain = network, Keychain(network.config)

    def connect(self, address):
        self.network.keychain = self.keychain
        return self.network.connect(address)


class EmulatedWorkers:
    """A node that plays every worker of `clusters` toward the placers. They share one epoch feed."""

    def __init__(self, clusters, placer_addresses, network):
        self.feed, self.placer_addresses = EpochFeed(), placer_addresses
        self.pools = {}
        for cluster, addresses in clusters:
            for index, address in enumerate(addresses):
                own_network = WorkerNetwork(network)
                identity = messages.Register(cluster.name, index, own_network.keychain.incarnation, address)
                self.pools[identity] = LinkPool(own_network, partial(self.register_worker, identity))
        self.identities, self.relays, self.unconnected = {}, {}, list(self.pools.values())
        self.next_report_time = math.inf

    def register_worker(self, identity, address, link):
        self.identities[link] = identity
        link.send(identity)

    def handle_message(self, link, message, now):
        identity = self.identities[link]
        if isinstance(message, messages.Probe):
            link.send(messages.ProbeReply(message.sequence, self.feed.number, now.wall))
        elif isinstance(message, messages.ReportAcknowledgement) and identity in self.relays:
            self.relays[identity].record_acknowledgement(link)
        elif isinstance(message, messages.EpochUpdate) and (record := self.feed.receive_update(link, message)):
            incarnations = set(record.epoch.incarnations[record.epoch.relay_slots].tolist())
            selected = [identity for identity in self.pools if identity.incarnation in incarnations]
            self.relays = {item: self.relays.get(item) or self.create_relay(item, now) for item in selected}
            for relay in self.relays.values():
                relay.set_report_interval(record.epoch.report_interval, now.monotonic)
            self.next_report_time = now.monotonic

    def create_relay(self, identity, now):
        relay = Relay(identity.incarnation)
        for member in self.pools:
            if member.cluster == identity.cluster and member != identity:
                relay.record_heartbeat(member, messages.Heartbeat(member.incarnation, now.wall, math.inf), now)
        return relay

    def handle_close(self, link, now):
        pool = self.pools[self.identities.pop(link)]
        pool.handle_close(link, now.monotonic)
        pool.remove_disconnected()
        self.unconnected.append(pool)

    def advance(self, now):
        if self.unconnected:
            self.unconnected.pop().set_addresses(self.placer_addresses, now.monotonic)
        if now.monotonic >= self.next_report_time:
            for identity, relay in self.relays.items():
                if now.monotonic >= relay.next_report_time:
                    relay.send_report(self.pools[identity].list_links(), self.feed.number, now)
            self.next_report_time = min((relay.next_report_time for relay in self.relays.values()), default=math.inf)
        return now.monotonic if self.unconnected else self.next_report_time


def run_workers(config, clusters):
    async def serve(shutdown):
        network = TcpNetwork(config)
        network.start(EmulatedWorkers(clusters, [placer.address for placer in config.placers], network))
        await wait_for_shutdown(shutdown, network.failure)

    exit_with_parent(os.getppid())
    run_process("emulated", serve)


def start_domain(cluster, domain):
    """Start and return the processes that emulate the workers of `domain`."""
    addresses = {item: [] for item in cluster.inventory.clusters if domain in item.domains}
    by_name = {item.name: item for item in addresses}
    for node in cluster.topology.nodes:
        if node.kind == "worker" and node.cluster in by_name:
            addresses[by_name[node.cluster]].append(cluster.topology.get_address(node, "frames"))
    config, clusters = NodeRunner(cluster.directory).config.worker_template, list(addresses.items())
    shares = [clusters[start : start + CLUSTERS_PER_PROCESS] for start in range(0, len(clusters), CLUSTERS_PER_PROCESS)]
    context = multiprocessing.get_context("spawn")
    processes = [context.Process(target=run_workers, args=(config, share)) for share in shares]
    for process in processes:
        process.start()
    return processes


def stop_processes(processes):
    for process in processes:
        process.kill()
        process.join()


async def record_epochs(client, epochs):
    async for record in client.watch_epochs():
        epochs.append((time.time(), record))


async def wait_until_settled(epochs, is_expected):
    async with asyncio.timeout(60):
        while not (epochs and is_expected(epochs[-1][1].epoch) and time.time() > epochs[-1][0] + SETTLE_SECONDS):
            await asyncio.sleep(0.05)


async def measure_fault(cluster, domains, epochs, signal_number):
    await wait_until_settled(epochs, lambda epoch: epoch.incarnations.all() and epoch.deployments)
    await asyncio.sleep((0.95 - time.time()) % 1)
    epoch, (graph,) = epochs[-1][1].epoch, epochs[-1][1].graphs.values()
    root_cluster = epoch.find_cluster(epoch.operator_slots[next(iter(graph.outputs.values()))])
    (domain,) = domains.keys() & cluster.inventory.clusters[root_cluster].domains
    lost_clusters, fault_time, epoch_count = cluster.inventory.find_clusters(domain), time.time(), len(epochs)
    for process in domains[domain]:
        os.kill(process.pid, signal_number)
    await wait_until_settled(epochs, lambda epoch: not epoch.capacities[lost_clusters].any())
    repairs = epochs[epoch_count:]
    stop_processes(domains[domain])
    domains[domain] = start_domain(cluster, domain)
    return {
        "fault": signal_number.name,
        "detected": round(repairs[0][1].epoch.detected_ms / 1000 - fault_time, 3),
        "client_has_epoch": round(repairs[-1][0] - fault_time, 3),
        "epoch_count": len(repairs),
    }


async def run_benchmark(directory, seed, arguments):
    pipeline, inventory = trials.write_workload(directory, seed, arguments.generator, scale=arguments.scale)
    fleet = FleetOptions(
        hosts=("127.0.0.2", "127.0.0.1"),  # the first would run the workers
        host_index=1,
        credentials_directory=ensure_credentials(directory / "credentials").directory,
        start_time=math.inf,
        placer_host_count=1,
    )
    cluster = LocalCluster(inventory, ClusterOptions(placer_count=5, tls=True, fleet=fleet), directory / "data")
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(cluster.stop)
        await cluster.start()
        client = await stack.enter_async_context(ridethrough.connect(cluster.client_config))
        while not all(health and health.is_ready for health in await client.admin.get_health()):
            await cluster.check_processes()
            await asyncio.sleep(0.5)
        epochs = []
        stack.callback(asyncio.create_task(record_epochs(client, epochs)).cancel)
        names = [domain.name for domain in inventory.failure_domains if domain.kind == "power"]
        domains = {name: start_domain(cluster, name) for name in names}
        stack.callback(lambda: stop_processes([process for group in domains.values() for process in group]))
        await wait_until_settled(epochs, lambda epoch: epoch.incarnations.all())
        await client.admin.deploy(pipeline)
        for signal_number in (signal.SIGKILL, signal.SIGSTOP):
            await asyncio.sleep(CALM_SECONDS)
            print(json.dumps({"seed": seed} | await measure_fault(cluster, domains, epochs, signal_number)), flush=True)
        await cluster.stop()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    trials.add_workload_options(parser)
    parser.add_argument("--scale", type=int, default=10)
    arguments = parser.parse_args()
    for seed in arguments.seeds:
        with tempfile.TemporaryDirectory() as directory:
            asyncio.run(run_benchmark(Path(directory), seed, arguments))
