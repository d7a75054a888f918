"""Workers as the placers see them, without operators. Only relays have links to each other, and send heartbeats.

Each has its own key, clock and TLS links, and reconnects as a real worker does. Those of one process share an epoch
feed, so they decode each epoch once. A *host* is a few clusters whose workers stall together.
"""

import asyncio
import math
import os
import random
import zlib
from dataclasses import dataclass
from unittest import mock

import numpy as np

from ridethrough.process.children import exit_with_parent
from ridethrough.process.setup import run_process, wait_for_shutdown
from ridethrough.transport import messages, tcp
from ridethrough.transport.feed import EpochFeed
from ridethrough.worker import relay
from ridethrough.worker.control_plane import HEARTBEAT_INTERVAL
from ridethrough.worker.placer_links import PlacerLinks

WORKER_HOST = "127.0.0.3"  # not the testbed's, to whose nodes a placer would send its preamble
CLUSTERS_PER_HOST = 3
HANDSHAKE_BATCH_SIZE = 4  # workers that start in one iteration of the event loop


@dataclass(frozen=True)
class Disturbances:
    stalls_per_second: float  # of each host
    mean_stall_seconds: float  # exponentially distributed
    resets_per_second: float  # of each link to a placer


class EmulatedWorker:
    def __init__(self, cluster, index, address, network, fleet):
        self.identity = messages.Register(cluster, index, network.keychain.incarnation, address)
        self.network, self.stall_end_time, self._heartbeat_time = network, -math.inf, -math.inf
        self.links = PlacerLinks(self.identity.incarnation, network, lambda _, link: link.send(self.identity))
        self.relay = relay.Relay(self.identity.incarnation, network, self.links)
        self._fleet, self._unread, self.is_started = fleet, [], False

    def handle_message(self, link, message, now):
        if now.monotonic < self.stall_end_time:
            self._unread.append((link, message))
        elif isinstance(message, messages.Probe) and message.target != self.identity.incarnation:
            link.close()
        elif isinstance(message, messages.Probe):
            link.send(messages.ProbeReply(message.sequence, self._fleet.feed.number))
            if message.needs_report:
                self.relay.repeat_report(link)
        elif isinstance(message, messages.Dismissal):
            if address := self.links.get_address(link):
                self.links.handle_dismissal(address, now.monotonic)
            else:
                link.close()
        elif isinstance(message, messages.Recall):
            self.relay.forward_recall(message)
        elif isinstance(message, messages.Heartbeat):
            self.relay.record_heartbeat(link, message, now)
        elif isinstance(message, messages.HeartbeatRequest):
            self.relay.monitor.handle_request(link, message)
        elif isinstance(message, messages.ReportAcknowledgement):
            self.relay.record_acknowledgement(link)
        elif isinstance(message, messages.AcknowledgementRequest):  # of a placer's dashboard, which subscribes
            link.send(messages.Acknowledgement(message.sequence))
        elif isinstance(message, messages.Ping):
            link.send(messages.Pong())
        elif isinstance(message, messages.PathProbeRequest):
            link.send(messages.PathProbeResult(message.target, has_passed=True))
        elif isinstance(message, messages.EpochUpdate) and (record := self._fleet.feed.receive_update(link, message)):
            self._fleet.adopt_epoch(record.epoch, now)

    def send(self, recall):
        """This worker stands for its own link to its relay."""
        self.links.handle_recall(tcp.read_clock().monotonic)
        self.network.schedule_advance()

    def handle_close(self, link, now):
        for component in (self.links, self.relay):
            component.handle_close(link, now.monotonic)
        self._fleet.feed.handle_close(link)

    def advance(self, now):
        if now.monotonic < self.stall_end_time:
            return self.stall_end_time
        if not self.is_started:
            self.is_started = True
            self.links.set_placers(self._fleet.placer_addresses, True, 0, now.monotonic)
        unread, self._unread = self._unread, []
        for link, message in unread:
            self.handle_message(link, message, now)
        pools = self.links, self.relay.monitor.links
        return min(self._send_heartbeat(now), self.relay.advance(now), *(pool.advance(now.monotonic) for pool in pools))

    def _send_heartbeat(self, now):
        if not self.relay.monitor.monitor_links:
            return math.inf
        if now.monotonic >= self._heartbeat_time:
            offset = zlib.crc32(self.identity.cluster.encode()) / 2**32
            self._heartbeat_time = now.find_next_multiple(HEARTBEAT_INTERVAL, offset)
            for link in self.relay.monitor.monitor_links:
                link.send(messages.Heartbeat(self.identity.incarnation, HEARTBEAT_INTERVAL))
        return self._heartbeat_time


class EmulatedFleet:
    """`clusters` maps each cluster's name to the addresses of its workers."""

    def __init__(self, config, clusters):
        self.feed, self.placer_addresses = EpochFeed(), [placer.address for placer in config.placers]
        context = tcp.load_client_certificates(config)
        with mock.patch.object(tcp, "load_client_certificates", return_value=context):  # each one takes a megabyte
            self._clusters = [
                [EmulatedWorker(name, *entry, tcp.TcpNetwork(config), self) for entry in enumerate(addresses)]
                for name, addresses in clusters.items()
            ]
        self.workers = [worker for cluster in self._clusters for worker in cluster]

    async def start_workers(self):
        context = tcp.create_server_context(self.workers[0].network.config, WORKER_HOST)
        for index, worker in enumerate(self.workers):
            with mock.patch.object(tcp, "create_server_context", return_value=context):
                await worker.network.listen(worker.identity.address)
            worker.network.start(worker)
            if index % HANDSHAKE_BATCH_SIZE == 0:
                await asyncio.sleep(0.001)

    def adopt_epoch(self, epoch, now):
        slots = np.isin(epoch.incarnations, [worker.identity.incarnation for worker in self.workers]).nonzero()[0]
        member_slots = dict(zip(epoch.incarnations[slots].tolist(), slots.tolist(), strict=True))
        relay_slots = set(epoch.relay_slots.tolist())
        for cluster in self._clusters:
            for worker in (item for item in cluster if item.is_started):
                slot = member_slots.get(worker.identity.incarnation)
                is_relay, was_relay = slot in relay_slots, worker.relay.next_check_time < math.inf
                is_required = slot is None or is_relay
                worker.links.set_placers(self.placer_addresses, is_required, len(epoch.incarnations), now.monotonic)
                if is_relay:  # each worker sends its heartbeats to one of the two
                    addresses = epoch.list_relay_addresses(worker.identity.cluster)
                    for member in cluster[addresses.index(worker.identity.address) :: len(addresses)]:
                        if member is not worker:
                            heartbeat = messages.Heartbeat(member.identity.incarnation, 1e9)
                            worker.relay.record_heartbeat(member, heartbeat, now)
                if is_relay or was_relay:
                    worker.relay.set_epoch(epoch, slot, now)
                    worker.network.schedule_advance()

    async def inject_disturbances(self, disturbances, generator):
        """Stall hosts and reset links, as a Poisson process, until cancelled."""
        starts = range(0, len(self._clusters), CLUSTERS_PER_HOST)
        stall_rate = disturbances.stalls_per_second * len(starts)
        reset_rate = disturbances.resets_per_second * len(self.workers) * len(self.workers[0].network.config.placers)
        while stall_rate + reset_rate:
            await asyncio.sleep(generator.expovariate(stall_rate + reset_rate))
            if generator.random() * (stall_rate + reset_rate) < stall_rate:
                start = generator.choice(starts)
                end_time = tcp.read_clock().monotonic + generator.expovariate(1 / disturbances.mean_stall_seconds)
                for cluster in self._clusters[start : start + CLUSTERS_PER_HOST]:
                    for worker in cluster:
                        worker.stall_end_time = end_time
            elif links := [link for link in generator.choice(self.workers).links.list_links() if link.transport]:
                generator.choice(links).transport.abort()


def run_workers(config, clusters, disturbances, seed):
    async def serve(shutdown):
        fleet = EmulatedFleet(config, clusters)
        await fleet.start_workers()
        injector = asyncio.create_task(fleet.inject_disturbances(disturbances, random.Random(seed)))
        await wait_for_shutdown(shutdown, *(worker.network.failure for worker in fleet.workers))
        injector.cancel()

    exit_with_parent(os.getppid())
    run_process("emulated", serve)
