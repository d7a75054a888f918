"""A worker's membership: its links to the placers and relays, heartbeats, probes and epochs. Performs no I/O."""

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
from ridethrough.transport.pool import LinkPool
from ridethrough.worker.catalogs import CatalogProxy
from ridethrough.worker.path_probe import CpuMeter, PathProber, TrafficMeter
from ridethrough.worker.placer_links import PlacerLinks
from ridethrough.worker.relay import Relay

logger = logging.getLogger(__name__)

# Waking a process costs far more than the message, so heartbeats are most of a large fleet's CPU time.
HEARTBEAT_INTERVAL = 0.125
IDLE_HEARTBEAT_INTERVAL = 0.5  # for a worker without operators
TIMER_SAMPLE_COUNT = 5


class ControlPlane:
    """`activate_epoch(record, slot, now)` starts the worker's operators. `is_idle()` tells whether it runs none."""

    def __init__(
        self,
        identity: messages.Register,
        placer_addresses: Sequence[str],
        network: Network,
        activate_epoch: Callable[[EpochRecord, int | None, Instant], None],
        is_idle: Callable[[], bool],
    ) -> None:
        self.feed = EpochFeed()
        self.placer_links = PlacerLinks(identity.incarnation, network, self._register_worker)
        self.next_heartbeat_time = -math.inf  # other periodic work can share this wake-up
        self.cpu_meter = CpuMeter()
        self._identity = identity
        self._placer_addresses, self._keychain = placer_addresses, network.keychain
        self._activate_epoch, self._is_idle = activate_epoch, is_idle
        self._relay = Relay(identity.incarnation, network, self.placer_links)
        self._timer_delays = deque([0.0] * TIMER_SAMPLE_COUNT, TIMER_SAMPLE_COUNT)
        self._traffic = TrafficMeter()
        self._prober = PathProber(identity.incarnation, network)
        self._catalogs = CatalogProxy(self.placer_links)
        self._relay_links = LinkPool(network, lambda _, link: link.send(messages.Watch(self.feed.number)))
        self._relay_epoch = 0  # the epoch that names the relays in `_relay_links`
        self._heartbeat_address, self._heartbeat_interval = "", HEARTBEAT_INTERVAL
        self._heartbeat_offset = zlib.crc32(identity.cluster.encode()) / 2**32  # common to a cluster's workers
        self._is_leaving = False
        self._link_time = -math.inf  # most wake-ups skip the link pools and the prober until then

    def leave_cluster(self) -> None:
        self._is_leaving = True
        self.placer_links.broadcast(messages.Leave())

    def send_reports(
        self,
        link_report: messages.LinkReport | None,
        operator_reports: messages.OperatorReports | None,
        byte_count: int,
        now: Instant,
    ) -> None:
        """Call this at least once per LINK_REPORT_INTERVAL. `byte_count` is the total that was sent and received."""
        if link_report and (link_report.rerouted or max(link_report.delays.values()) >= messages.MIN_LINK_DELAY):
            self.placer_links.broadcast(messages.WorkerLinkReport(*astuple(link_report)))
            self.placer_links.record_link_report(now.monotonic)
        if operator_reports and not self._relay_links.send(self._heartbeat_address, operator_reports):
            self.placer_links.broadcast(operator_reports)
        self._traffic.record_total(byte_count, self._is_idle(), now.monotonic)
        self.cpu_meter.measure_cores(now.monotonic)

    def handle_message(self, link: Link, message: messages.Message, now: Instant) -> None:
        match message:
            case messages.Heartbeat():
                self._relay.record_heartbeat(link, message, now)
                return
            case messages.ReportAcknowledgement():
                self._relay.record_acknowledgement(link)
                return
            case messages.HeartbeatRequest():
                self._relay.monitor.handle_request(link, message)
                return
            case messages.OperatorReports() if message.incarnation == self._relay.get_incarnation(link):
                self.placer_links.broadcast(message)
            case messages.Probe() if message.target != self._identity.incarnation:  # dialed for a predecessor
                self._close_link(link, now)
            case messages.Dismissal():
                self._handle_dismissal(link, now)
            case messages.Recall() if self.placer_links.get_address(link):
                self._relay.forward_recall(message)
            case messages.Recall() if self._relay_links.get_address(link):
                self.placer_links.handle_recall(now.monotonic)
            case messages.Probe():
                self._answer_probe(link, message, now)
                if message.needs_report:
                    self._relay.repeat_report(link)
                self._select_relays(message.epoch, message.relay_addresses, now)
            case messages.PathProbeRequest() if self.placer_links.get_address(link):
                self._prober.start_probe(link, message, now.monotonic)
            case messages.PathProbe():
                self._prober.handle_probe(link, message)
            case messages.EpochUpdate():
                if record := self.feed.receive_update(link, message):
                    try:
                        self._adopt_epoch(record, now)
                    except Exception as error:  # this worker would report an epoch whose operators it does not run
                        raise NodeFailure(f"cannot activate epoch {record.epoch.number}") from error
            case messages.Watch():
                self.feed.handle_watch(link, message)
            case messages.CatalogRequest():
                self._catalogs.handle_request(link, message)
            case messages.CatalogReply():
                self._catalogs.handle_reply(message)
        self._link_time = -math.inf

    def handle_close(self, link: Link, now: Instant) -> None:
        self._link_time = -math.inf
        self.feed.handle_close(link)
        self._catalogs.handle_close(link)
        if self._relay_links.get_address(link):
            self.placer_links.hold_links(now.monotonic)
        for component in (self._relay, self._prober, self.placer_links, self._relay_links):
            component.handle_close(link, now.monotonic)

    def advance(self, now: Instant) -> float:
        if self.next_heartbeat_time == -math.inf:
            self.next_heartbeat_time = now.monotonic
            self.placer_links.set_placers(self._placer_addresses, True, 0, now.monotonic)
        if now.monotonic >= self.next_heartbeat_time:
            if self._is_leaving:
                self.placer_links.hold_links(now.monotonic)
            self._send_heartbeat(now.monotonic - self.next_heartbeat_time, now)
        check_time = self._relay.advance(now)
        if now.monotonic >= self._link_time:
            components = (self._prober, self.placer_links, self._relay_links, self._relay.monitor.links)
            self._link_time = min(component.advance(now.monotonic) for component in components)
        return min(self.next_heartbeat_time, check_time, self._link_time)

    def _send_heartbeat(self, timer_delay: float, now: Instant) -> None:
        is_idle = self._is_idle() and not self._relay.is_monitored  # whose heartbeat stands for its cluster
        interval = IDLE_HEARTBEAT_INTERVAL if is_idle else self._heartbeat_interval
        self.next_heartbeat_time = now.find_next_multiple(interval, self._heartbeat_offset)
        self._timer_delays.append(timer_delay)
        heartbeat = messages.Heartbeat(self._identity.incarnation, interval, median_low(self._timer_delays))
        self._relay_links.send(self._heartbeat_address, heartbeat)
        for link in self._relay.monitor.monitor_links:
            link.send(heartbeat)

    def _answer_probe(self, link: Link, probe: messages.Probe, now: Instant) -> None:
        load = self._traffic.byte_rate, self.cpu_meter.measure_cores(now.monotonic), self.cpu_meter.count_cores()
        link.send(messages.ProbeReply(probe.sequence, self.feed.number, median_low(self._timer_delays), *load))

    def _handle_dismissal(self, link: Link, now: Instant) -> None:
        if (address := self.placer_links.get_address(link)) is None:  # the placer has dialed
            self._close_link(link, now)
        elif self.placer_links.handle_dismissal(address, now.monotonic):
            self.handle_close(link, now)

    def _close_link(self, link: Link, now: Instant) -> None:
        link.close()
        self.handle_close(link, now)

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

    def _adopt_epoch(self, record: EpochRecord, now: Instant) -> None:
        epoch = record.epoch
        slot = epoch.find_slot(self._identity.incarnation)
        if self._identity.cluster not in epoch.cluster_names:
            self._relay.send_final_report(epoch.number)
        placer_addresses = epoch.placers.merge_seeds(self._placer_addresses)
        self._keychain.placer_addresses = set(placer_addresses)
        is_required = slot is None or slot in epoch.relay_slots
        self.placer_links.set_placers(placer_addresses, is_required, len(epoch.incarnations), now.monotonic)
        self._catalogs.set_epoch(epoch)
        self._relay.set_epoch(epoch, slot, now)
        self._select_relays(epoch.number, epoch.list_relay_addresses(self._identity.cluster), now)
        # No repair meets a deadline of two heartbeats, so more of them would save little beside their cost.
        is_urgent = any(graph.deadline_ms / 1000 > 2 * HEARTBEAT_INTERVAL for graph in record.graphs.values())
        self._heartbeat_interval = HEARTBEAT_INTERVAL if is_urgent else 2 * HEARTBEAT_INTERVAL
        # Placers that hear no worker may be the ones that are cut off. Like the clients, stay on the previous epoch.
        if epoch.incarnations.any() or self._is_leaving:
            self._activate_epoch(record, slot, now)
        if not self._is_idle():
            self.next_heartbeat_time = min(self.next_heartbeat_time, now.monotonic + HEARTBEAT_INTERVAL)
        logger.debug("activated an epoch", extra={"epoch": epoch.number})
