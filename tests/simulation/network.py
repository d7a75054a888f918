"""Virtual connections with the failure modes of TCP, and optional loss, duplication and reordering of messages."""

import math
from collections import Counter
from functools import partial
from types import SimpleNamespace

from ridethrough.model.config import Role
from ridethrough.transport import framing, messages
from ridethrough.transport.clock import SynchronizedNode
from ridethrough.transport.node import CONNECT_TIMEOUT
from ridethrough.transport.tcp import KEEPALIVE_IDLE_S, UNACKNOWLEDGED_TIMEOUT_MS
from tests.epochs import PlainKeychain
from tests.simulation.scheduler import Process, sleep

# These are immutable and make up most of the traffic, so only some schedules encode them.
PERIODIC_MESSAGES = frozenset(
    {
        messages.Heartbeat,
        messages.HeartbeatRequest,
        messages.RelayReport,
        messages.ReportAcknowledgement,
        messages.Probe,
        messages.ProbeReply,
        messages.PlacerHeartbeat,
    }
)
MAX_RETRANSMISSION_DELAY = 0.2


class VirtualLink:
    """One end of a connection. `peer` is None until the connection is established."""

    def __init__(self, network, process, remote_host, decoder):
        self.process = process
        self.remote_host = remote_host
        self.peer = None
        self.is_closed = False
        self.cutoff_time = math.inf  # messages that would arrive later are lost
        self.held_messages = None  # a list while the outgoing direction is blocked; None in it is the close
        self.reader = framing.FrameReader(decoder, framing.MAX_FRAME_BYTES)
        self._network = network
        self._scheduler = network.scheduler
        self._last_arrival_time = self._last_packet_time = 0.0

    def send(self, message):
        if not self.is_closed:
            self.transmit_message(message)

    def close(self):
        if not self.is_closed:
            self.mark_closed()
            self.transmit_message(None)

    def mark_closed(self):
        self.is_closed, self.cutoff_time = True, -math.inf
        del self.process.links[self]

    def report_close(self):
        if not self.is_closed:
            self.close()
            self.process.synchronized_node.handle_close(self, self.process.read_host_clock())

    def abort_connection(self):
        """Fail this end now. Whatever it has not yet received or transmitted is lost."""
        self.cutoff_time = min(self.cutoff_time, self._scheduler.time)
        if self.held_messages:
            self.held_messages[:] = [None]
        self.process.call_later(0, self.report_close)

    def transmit_message(self, message):
        if self.held_messages is not None:
            self.held_messages.append(message)
            return
        network, scheduler, peer = self._network, self._scheduler, self.peer
        if peer is None or peer.is_closed:
            return
        time = self.process.charge_event() + network.latency * (0.5 + scheduler.random.random())
        if network.loss_rates and (loss_rate := network.loss_rates.get((self.process.host, self.remote_host))):
            time += self._draw_retransmission_delay(loss_rate)
        if time < self._last_arrival_time:
            time = self._last_arrival_time
        self._last_arrival_time = time
        if type(message) not in network.unencoded_types:
            if message is None:
                peer.process.deliver_event(time, None, peer.report_close)
                return
            network.observe_message(self.process, message)
            frame = bytearray()
            framing.append_frame(frame, message)
            (message,) = peer.reader.read_messages(bytes(frame))
        if network.disorder_rate and scheduler.random.random() < network.disorder_rate:
            network.disordered_links[self] = None
            for _ in range(scheduler.random.randrange(3)):  # lost, reordered or duplicated
                peer.process.deliver_event(time + scheduler.random.expovariate(8), peer, message)
        else:
            peer.process.deliver_event(time, peer, message)

    def _draw_retransmission_delay(self, loss_rate):
        """The messages of one instant share a packet. TCP doubles its timeout with each loss."""
        is_new_packet, self._last_packet_time = self._scheduler.time > self._last_packet_time, self._scheduler.time
        delay = 0.0
        while is_new_packet and self._scheduler.random.random() < loss_rate:
            delay = min(2 * delay + MAX_RETRANSMISSION_DELAY, UNACKNOWLEDGED_TIMEOUT_MS / 1000)
        return delay

    def stall_output(self, duration):
        self._last_arrival_time = max(self._last_arrival_time, self._scheduler.time + duration)


class VirtualNetwork:
    """`observe_message(process, message)` sees every message that is encoded."""

    def __init__(self, scheduler, schedule, observe_message):
        self.scheduler = scheduler
        self.latency = schedule.latency
        self.unencoded_types = frozenset() if schedule.encodes_all_messages else PERIODIC_MESSAGES
        self.observe_message = observe_message
        self.hosts = {}
        self.loss_rates = {}  # of packets, by source and destination host
        self.disorder_rate = 0.0
        self.disordered_links = {}
        self._quantum, self._event_cost = schedule.quantum, schedule.event_cost
        self._block_counts = Counter()  # by source and destination host
        self._blocked_links = {}  # with the address to connect to, if the connection is not established

    def start_process(self, host):
        self.hosts[host.name] = host
        if not host.has_power:  # the new kernel resets the old connections when their next segment arrives
            host.has_power = True
            self._release_links()
        process = host.process = Process(self.scheduler, host, self._quantum, self._event_cost)
        keychain = PlainKeychain(host.role, self.scheduler.random.getrandbits(62) + 1)
        network = SimpleNamespace(connect=partial(self._open_link, process), keychain=keychain)
        process.check_refusals = partial(self._check_refusals, host)
        process.node = host.create_node(process, network)
        process.synchronized_node = SynchronizedNode(process.node, process.clock)

    def crash_process(self, host, loses_power):
        """A killed process has its connections closed by the kernel. After a power loss its peers must time out."""
        links = list(host.process.links)
        host.stop_process()
        if loses_power:
            host.has_power = False
            self._hold_blocked_links(links)
            self._hold_blocked_links(self.list_links())
        for link in links:
            if link.peer is not None and self.scheduler.random.random() < 0.5:
                link.peer.cutoff_time = min(link.peer.cutoff_time, self.scheduler.time)
            if link.held_messages:
                link.held_messages.clear()
            link.close()

    def list_links(self):
        return [link for host in self.hosts.values() if host.process for link in host.process.links]

    def is_blocked(self, source, destination):
        return not (source.has_power and destination.has_power) or (source, destination) in self._block_counts

    def is_connected(self, first, second):
        return not (self.is_blocked(first, second) or self.is_blocked(second, first))

    def block_routes(self, routes):
        self._block_counts += Counter(routes)
        self._hold_blocked_links(self.list_links())

    def unblock_routes(self, routes):
        self._block_counts -= Counter(routes)
        self._release_links()

    async def _check_refusals(self, source, addresses):
        hosts = {address: self.hosts[address.partition(":")[0]] for address in addresses}
        is_reachable = all(self.is_connected(source, host) for host in hosts.values())
        await sleep(2 * self.latency if is_reachable else CONNECT_TIMEOUT)
        return is_reachable and all(host.process is None or host.address != key for key, host in hosts.items())

    def _open_link(self, process, address):
        link = VirtualLink(self, process, self.hosts[address.partition(":")[0]], framing.SERVER_DECODER)
        process.links[link] = None
        if self.is_connected(process.host, link.remote_host):
            self._establish_connection(link, address)
        else:
            self._hold_link(link, CONNECT_TIMEOUT, address)
        if link.remote_host.role == Role.PLACER:
            process.clock.add_link(link, process.read_host_clock().monotonic)
        return link

    def _establish_connection(self, link, address):
        host, client = link.remote_host, link.process.host
        if host.process is None or host.address != address:
            link.process.call_later(2 * self.latency, link.report_close)
        elif not link.is_closed:
            roles = frozenset({client.role, Role.PRODUCER} if client.role == Role.GATEWAY else {client.role})
            link.peer = VirtualLink(self, host.process, client, framing.get_role_decoder(roles))
            link.peer.peer = link
            host.process.links[link.peer] = None
            link.stall_output(2.5 * self.latency)

    def _hold_blocked_links(self, links):
        for link in links:
            if link.held_messages is None and self.is_blocked(link.process.host, link.remote_host):
                idle_time = self.scheduler.random.uniform(0, KEEPALIVE_IDLE_S)
                self._hold_link(link, UNACKNOWLEDGED_TIMEOUT_MS / 1000 + idle_time)

    def _hold_link(self, link, timeout, address=None):
        def expire_connection():
            if link.held_messages is held_messages:
                link.abort_connection()
                if link.peer is not None:  # it has received no acknowledgement either
                    self.scheduler.call_later(self.scheduler.random.random(), link.peer.abort_connection)

        held_messages = link.held_messages = []
        self._blocked_links[link] = address
        self.scheduler.call_later(timeout, expire_connection)

    def _release_links(self):
        for link, address in list(self._blocked_links.items()):
            route = link.process.host, link.remote_host
            if self.is_blocked(*route) or (address and not self.is_connected(*route)):
                continue
            del self._blocked_links[link]
            held_messages, link.held_messages = link.held_messages, None
            if address:
                self._establish_connection(link, address)
            if held_messages:
                link.stall_output(self.scheduler.random.uniform(0, MAX_RETRANSMISSION_DELAY))
            for message in held_messages:
                link.transmit_message(message)
