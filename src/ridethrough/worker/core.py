"""The worker's state machine: membership, epoch distribution and the data plane. Performs no I/O."""

import logging
import math
import zlib
from collections import deque
from collections.abc import Callable, Sequence
from statistics import median_low

from msgspec.structs import astuple

from ridethrough.model.epoch import EpochRecord
from ridethrough.transport import messages
from ridethrough.transport.feed import EpochFeed
from ridethrough.transport.node import Instant, Link, Network, NodeFailure
from ridethrough.transport.pool import MAX_BACKOFF, LinkPool
from ridethrough.worker.catalogs import CatalogProxy
from ridethrough.worker.dataflow.core import Dataflow
from ridethrough.worker.operator_host.host import OperatorHost
from ridethrough.worker.operator_host.instance import ProcessLauncher
from ridethrough.worker.path_probe import PathProber, TrafficMeter
from ridethrough.worker.relay import Relay

logger = logging.getLogger(__name__)

# Waking a process costs far more than the message, so heartbeats are most of a large fleet's CPU time.
HEARTBEAT_INTERVAL = 0.125
IDLE_HEARTBEAT_INTERVAL = 0.5  # for a worker without operators
# A placer often fails with a domain, and then every worker's attempts to reconnect compete with the failover.
PLACER_BACKOFF_PER_WORKER = 400e-6
TIMER_SAMPLE_COUNT = 5
MAX_MAINTENANCE_INTERVAL = 0.9 * messages.LINK_REPORT_INTERVAL  # it waits for the next heartbeat


class WorkerCore:
    def __init__(
        self, identity: messages.Register, placer_addresses: Sequence[str], network: Network, launcher: ProcessLauncher
    ) -> None:
        self.feed = EpochFeed()
        self.count_bytes: Callable[[], int] = int  # sent and received so far; set by the driver
        self._identity = identity
        self.operators = OperatorHost(identity.incarnation, network, launcher)
        self._dataflow = Dataflow(identity.incarnation, network, self.operators)
        self._placer_addresses, self._keychain = placer_addresses, network.keychain
        self.endpoint = self._dataflow.endpoint
        self._relay = Relay(identity.incarnation)
        self._timer_delays = deque([0.0] * TIMER_SAMPLE_COUNT, TIMER_SAMPLE_COUNT)
        self._traffic = TrafficMeter()
        self._prober = PathProber(identity.incarnation, network)
        self._placer_links = LinkPool(network, self._register_worker)
        self._catalogs = CatalogProxy(self._placer_links)
        self._relay_links = LinkPool(network, lambda _, link: link.send(messages.Watch(self.feed.number)))
        self._relay_epoch = 0  # the epoch that names the relays in `_relay_links`
        self._next_heartbeat_time: float | None = None
        self._heartbeat_address = ""
        self._heartbeat_offset = zlib.crc32(identity.cluster.encode()) / 2**32  # common to a cluster's workers
        self._is_leaving = False
        # Most wake-ups only send or receive a heartbeat, with cold CPU caches. They skip the components until then.
        self._work_time = self._maintenance_time = -math.inf

    def leave_cluster(self) -> None:
        """Ask the placers to move this worker's operators. It keeps running them until `is_idle`."""
        self._is_leaving = True
        self._placer_links.broadcast(messages.Leave())

    @property
    def is_idle(self) -> bool:
        return self._dataflow.is_idle

    @property
    def needs_successor(self) -> bool:
        """Whether it holds a state's only copy, and a placer can name another worker for it."""
        return self.operators.has_only_copy and bool(self._placer_links.list_links())

    def handle_message(self, link: Link, message: messages.Message, now: Instant) -> None:
        if type(message) is messages.Heartbeat:
            self._relay.record_heartbeat(link, message, now)
            return
        if type(message) is messages.ReportAcknowledgement:
            self._relay.record_acknowledgement(link)
            return
        self._work_time = -math.inf
        match message:
            case messages.DeliveryMessage() | messages.DataMessage():
                self._dataflow.handle_message(link, message, now)
            case messages.Ping():
                link.send(messages.Pong())
            case messages.Pong():
                self.operators.routes.record_answer(link)
            case messages.OperatorReports() if message.incarnation == self._relay.get_incarnation(link):
                self._placer_links.broadcast(message)
            case messages.Probe():
                timer_delay = median_low(self._timer_delays)
                link.send(messages.ProbeReply(message.sequence, self.feed.number, timer_delay, self._traffic.byte_rate))
                self._select_relays(message.epoch, message.relay_addresses, now)
            case messages.PathProbeRequest() if self._placer_links.get_address(link):
                self._prober.start_probe(link, message, now.monotonic)
            case messages.PathProbe():
                self._prober.handle_probe(link, message)
            case messages.EpochUpdate():
                if record := self.feed.receive_update(link, message):
                    try:
                        self._activate_epoch(record, now)
                    except Exception as error:  # this worker would report an epoch whose operators it does not run
                        raise NodeFailure(f"cannot activate epoch {record.epoch.number}") from error
            case messages.Watch():
                self.feed.handle_watch(link, message)
            case messages.CatalogRequest():
                self._catalogs.handle_request(link, message)
            case messages.CatalogReply():
                self._catalogs.handle_reply(message)

    def handle_close(self, link: Link, now: Instant) -> None:
        self._work_time = -math.inf
        self.feed.handle_close(link)
        self._catalogs.handle_close(link)
        self.operators.routes.handle_close(link, now.monotonic)
        for component in (self.endpoint, self._relay, self._prober, self._placer_links, self._relay_links):
            component.handle_close(link, now.monotonic)

    def advance(self, now: Instant) -> float:
        if self._next_heartbeat_time is None:
            self._next_heartbeat_time = now.monotonic
            self._placer_links.set_addresses(self._placer_addresses, now.monotonic)
        if now.monotonic >= self._next_heartbeat_time:
            self._send_heartbeat(now.monotonic - self._next_heartbeat_time, now)
            if now.monotonic >= self._maintenance_time or self.operators.replicas:
                self._run_maintenance(now)
        if now.monotonic >= self._dataflow.silence_report_time:
            self._run_maintenance(now)
        if now.monotonic >= self._relay.next_report_time:
            self._relay.send_report(self._placer_links.list_links(), self.feed.number, now)
        if now.monotonic >= self._work_time or self.operators.replicas:  # whose processes wake this one too
            self._work_time = min(
                self._dataflow.pacer.advance(now),
                self._dataflow.advance(now),
                self._prober.advance(now.monotonic),
                self._placer_links.advance(now.monotonic),
                self._relay_links.advance(now.monotonic),
            )
        return min(
            self._next_heartbeat_time, self._relay.next_report_time, self._dataflow.silence_report_time, self._work_time
        )

    def _send_heartbeat(self, timer_delay: float, now: Instant) -> None:
        interval = IDLE_HEARTBEAT_INTERVAL if self.is_idle else HEARTBEAT_INTERVAL
        self._next_heartbeat_time = now.find_next_multiple(interval, self._heartbeat_offset)
        self._relay_links.send(self._heartbeat_address, messages.Heartbeat(self._identity.incarnation, interval))
        self._timer_delays.append(timer_delay)

    def _run_maintenance(self, now: Instant) -> None:
        self._maintenance_time = min(self._dataflow.expire_windows(now), now.monotonic + MAX_MAINTENANCE_INTERVAL)
        self._work_time = -math.inf
        if report := self.endpoint.collect_report(now.monotonic):
            self._placer_links.broadcast(messages.WorkerLinkReport(*astuple(report)))
        reports = self.operators.run_periodic_tasks(now)
        if reports and not self._relay_links.send(self._heartbeat_address, reports):
            self._placer_links.broadcast(reports)
        self._traffic.record_total(self.count_bytes(), self.is_idle, now.monotonic)

    def _register_worker(self, address: str, link: Link) -> None:
        link.send(self._identity)
        if self._is_leaving:
            link.send(messages.Leave())

    def _select_relays(self, epoch: int, addresses: Sequence[str], now: Instant) -> None:
        if epoch > self._relay_epoch:
            self._relay_epoch = epoch
            others = [address for address in addresses if address != self._identity.address]
            self._relay_links.set_addresses(others, now.monotonic)
            # Every relay pushes epochs, but one is enough for heartbeats: if it fails, the placers probe this worker.
            self._heartbeat_address = others[self._identity.index % len(others)] if others else ""

    def _activate_epoch(self, record: EpochRecord, now: Instant) -> None:
        epoch, self._maintenance_time = record.epoch, -math.inf
        slot = epoch.find_slot(self._identity.incarnation)
        is_relay = slot is not None and slot in epoch.relay_slots
        report_interval = epoch.report_interval if is_relay else math.inf
        if self._identity.cluster not in epoch.cluster_names and self._relay.next_report_time < math.inf:
            # A removed cluster's relay reports once more, so that the removal can be acknowledged.
            self._relay.send_report(self._placer_links.list_links(), epoch.number, now)
        placer_addresses = epoch.placers.merge_seeds(self._placer_addresses)
        self._keychain.placer_addresses = set(placer_addresses)
        self._placer_links.set_addresses(placer_addresses, now.monotonic)
        self._catalogs.set_epoch(epoch)
        self._relay.set_report_interval(report_interval, now.monotonic)
        self._select_relays(epoch.number, epoch.list_relay_addresses(self._identity.cluster), now)
        jitter = 1 - self._identity.incarnation % 256 / 1024
        self._placer_links.min_backoff = jitter * min(len(epoch.incarnations) * PLACER_BACKOFF_PER_WORKER, MAX_BACKOFF)
        # Placers that hear no worker may be the ones that are cut off. Like the clients, stay on the previous epoch.
        if epoch.incarnations.any() or self._is_leaving:
            self._dataflow.activate_epoch(record, slot, now)
        if self._next_heartbeat_time is not None and not self.is_idle:
            self._next_heartbeat_time = min(self._next_heartbeat_time, now.monotonic + HEARTBEAT_INTERVAL)
        logger.debug("activated an epoch", extra={"epoch": epoch.number})
