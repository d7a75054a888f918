"""Runs the production cores on the simulator's clock, and charges each wake-up's measured CPU time to a virtual host.

So one real core stands for hundreds of hosts. Sockets and TLS are constants, bandwidth is unlimited, and a host runs
its processes in the order of their wake-ups, without preemption. A run is not deterministic.
"""

import heapq
import math
import time
from collections import deque
from functools import partial
from types import SimpleNamespace

from ridethrough.model.config import Role
from ridethrough.transport import messages
from ridethrough.transport.clock import SynchronizedNode
from ridethrough.transport.feed import EpochFeed
from tests.epochs import PlainKeychain
from tests.simulation.network import PERIODIC_MESSAGES, VirtualNetwork
from tests.simulation.scheduler import Host, Process, sleep

# CPU seconds outside the cores; see journal/placer-profile.md.
WAKE_SECONDS, MESSAGE_SECONDS, HANDSHAKE_SECONDS = 40e-6, 25e-6, 600e-6
TIMER_QUANTUM = 0.0005
ONE_WAY_LATENCY = 0.0005


class Machine:
    """It loses `stolen_share` of the time in stalls whose mean duration is `stall_seconds`."""

    def __init__(self, scheduler, core_count, stolen_share=0.0, stall_seconds=0.05):
        self.stolen_share = stolen_share
        self._scheduler, self._stall_seconds = scheduler, stall_seconds
        self._free_times = [0.0] * core_count  # a heap
        self._run_queue = deque()
        self._stall_time = 0.0 if stolen_share else math.inf

    def enqueue_process(self, process):
        self._run_queue.append(process)
        if len(self._run_queue) == 1:
            self._dispatch_processes()

    def _dispatch_processes(self):
        scheduler, draw = self._scheduler, self._scheduler.random.expovariate
        while self._stall_time <= scheduler.time:
            duration = draw(1 / self._stall_seconds)
            self._free_times = [max(item, self._stall_time) + duration for item in self._free_times]
            self._stall_time += duration + draw(self.stolen_share / (1 - self.stolen_share) / self._stall_seconds)
        while self._run_queue and self._free_times[0] <= scheduler.time:
            heapq.heapreplace(self._free_times, self._run_queue[0].run_events())
            self._run_queue.popleft()
        if self._run_queue:
            scheduler.call_at(self._free_times[0], self._dispatch_processes)


class MeasuredHost(Host):
    def __init__(self, name, role, create_node, machine):
        super().__init__(name, role, create_node)
        self.machine, self.cpu_seconds, self.handshake_count = machine, 0.0, 0


class MeasuredProcess(Process):
    running = None
    is_charged = True

    def __init__(self, scheduler, host):
        self._start_reading = 0.0  # of the real CPU clock; a charge lowers it
        super().__init__(scheduler, host, TIMER_QUANTUM)

    def charge_seconds(self, seconds):
        self._start_reading -= seconds

    def charge_event(self):
        if MeasuredProcess.running is not self or not self.is_charged:
            return self._scheduler.time
        self._start_reading -= MESSAGE_SECONDS
        self.busy_time = self._scheduler.time + time.thread_time() - self._start_reading
        return self.busy_time

    def request_wake(self, wake_time):
        self.charge_event()
        super().request_wake(wake_time)

    def run_events(self):
        """Return the time at which the core is free again."""
        self._wake_time = start_time = self._scheduler.time
        MeasuredProcess.running, self._start_reading = self, time.thread_time() - WAKE_SECONDS + MESSAGE_SECONDS
        super()._handle_wake()
        MeasuredProcess.running = None
        self.host.cpu_seconds += max(self.busy_time - start_time, 0.0)
        return max(self.busy_time, start_time)

    async def compute(self, function):
        """It runs on a further core, and never competes for the interpreter's lock."""
        start_time, start_reading = time.perf_counter(), time.thread_time()
        result = function()
        self.charge_seconds(start_reading - time.thread_time())
        await sleep(time.perf_counter() - start_time)
        return result

    async def compute_urgently(self, function):
        result = function()
        await sleep(0)
        return result

    def _handle_wake(self):
        if self._scheduler.time == self._wake_time and self.is_alive:
            self._wake_time = -math.inf
            self.host.machine.enqueue_process(self)


class MeasuredNetwork(VirtualNetwork):
    def __init__(self, scheduler):
        options = SimpleNamespace(latency=ONE_WAY_LATENCY, encodes_all_messages=False, quantum=0.0, event_cost=0.0)
        super().__init__(scheduler, options, lambda process, message: None)
        self.unencoded_types = PERIODIC_MESSAGES | {messages.EpochUpdate, messages.CatalogReply}
        self._isolated_hosts = frozenset()

    def start_process(self, host):
        self.hosts[host.name] = host
        process = host.process = MeasuredProcess(self.scheduler, host)
        keychain = PlainKeychain(host.role, self.scheduler.random.getrandbits(62) + 1)
        network = SimpleNamespace(connect=partial(self._open_link, process), keychain=keychain)
        process.check_refusals = partial(self._check_refusals, host)
        process.node = host.create_node(process, network)
        process.synchronized_node = SynchronizedNode(process.node, process.clock)

    def isolate_hosts(self, hosts):
        """Cut `hosts` from all others. An empty collection ends the partition."""
        self._isolated_hosts = frozenset(hosts)
        self._hold_blocked_links(self.list_links())
        self._release_links()

    def is_blocked(self, source, destination):
        return (source in self._isolated_hosts) != (destination in self._isolated_hosts)

    def _establish_connection(self, link, address):
        def accept_connection():
            link.peer.process.charge_seconds(HANDSHAKE_SECONDS)
            link.process.deliver_event(link.peer.process.charge_event() + self.latency, None, finish_handshake)

        def finish_handshake():
            link.process.charge_seconds(HANDSHAKE_SECONDS)
            link.process.host.handshake_count += 1
            link.held_messages = None
            self._hold_blocked_links([link])
            for message in held_messages:
                link.transmit_message(message)

        super()._establish_connection(link, address)
        if link.peer is not None:
            held_messages = link.held_messages = []
            link.peer.process.call_later(3 * self.latency, accept_connection)


def share_decoded_epochs():
    """Return a replacement for `EpochFeed.receive_update` that decodes each epoch once, and charges every worker."""
    receive_update, decoded = EpochFeed.receive_update, {}

    def receive_shared_update(feed, link, update):
        process, base_digests = MeasuredProcess.running, (b"", feed.record.digest if feed.record else b"")
        if process.host.role != Role.WORKER or update.epoch <= feed.number or update.base_digest not in base_digests:
            return receive_update(feed, link, update)
        if update.digest in decoded:
            record, seconds = decoded[update.digest]
            process.charge_seconds(seconds)
            feed._adopt_record(record, update)
            return record
        start_reading = time.thread_time()
        if record := receive_update(feed, link, update):
            decoded[update.digest] = record, time.thread_time() - start_reading
        return record

    return receive_shared_update
