"""The worker's state machine: membership, epoch distribution and the data plane. Performs no I/O."""

import logging
import math
import zlib
from collections.abc import Sequence

from ridethrough.model.epoch import EpochRecord
from ridethrough.transport import messages
from ridethrough.transport.feed import EpochFeed
from ridethrough.transport.node import Instant, Link, Network
from ridethrough.transport.pool import MAX_BACKOFF, LinkPool
from ridethrough.worker.dataflow import Dataflow
from ridethrough.worker.relay import Relay

logger = logging.getLogger(__name__)

# Waking a process costs far more than the message, so heartbeats are most of a large fleet's CPU time.
HEARTBEAT_INTERVAL = 0.125
IDLE_HEARTBEAT_INTERVAL = 0.5  # for a worker without operators
# A placer often fails with a domain, and then every worker's attempts to reconnect compete with the failover.
PLACER_BACKOFF_PER_WORKER = 400e-6
# A worker is overloaded if timer delays took this share of several consecutive periods.
OVERLOAD_DELAY_SHARE = 0.4
OVERLOAD_PERIOD = 1.0
OVERLOAD_PERIOD_COUNT = 3


class OverloadMonitor:
    def __init__(self) -> None:
        self.mean_delay = 0.0  # of the last period's timers
        self._period_end = -math.inf
        self._delay = 0.0
        self._timer_count = self._late_period_count = 0

    def record_delay(self, delay: float, now: float) -> bool:
        """Add a timer's delay. Return True once per period while the worker is overloaded."""
        self._delay += delay
        self._timer_count += 1
        if now < self._period_end:
            return False
        is_late = self._delay > OVERLOAD_DELAY_SHARE * OVERLOAD_PERIOD
        self._late_period_count = self._late_period_count + 1 if is_late else 0
        self.mean_delay = self._delay / self._timer_count
        self._period_end, self._delay, self._timer_count = now + OVERLOAD_PERIOD, 0.0, 0
        return self._late_period_count >= OVERLOAD_PERIOD_COUNT


class WorkerCore:
    def __init__(self, identity: messages.Register, placer_addresses: Sequence[str], network: Network) -> None:
        self.feed = EpochFeed()
        self._identity = identity
        self._placer_addresses = placer_addresses
        self._dataflow = Dataflow(identity.incarnation, network)
        self._relay = Relay(identity.incarnation)
        self._overload_monitor = OverloadMonitor()
        self._placer_links = LinkPool(network, self._register_worker)
        self._relay_links = LinkPool(network, lambda _, link: link.send(messages.Watch(self.feed.number)))
        self._relay_epoch = 0  # the epoch that names the relays in `_relay_links`
        self._next_heartbeat_time: float | None = None
        self._heartbeat_address = ""
        self._heartbeat_offset = zlib.crc32(identity.cluster.encode()) / 2**32  # common to a cluster's workers
        self._is_leaving = False

    def leave_cluster(self) -> None:
        """Ask the placers to move this worker's operators. It keeps running them until `is_idle`."""
        self._is_leaving = True
        self._placer_links.broadcast(messages.Leave())

    @property
    def is_idle(self) -> bool:
        return self._dataflow.is_idle

    def handle_message(self, link: Link, message: messages.Message, now: Instant) -> None:
        match message:
            case messages.Heartbeat():
                self._relay.record_heartbeat(link, message, now)
            case messages.Partials():
                self._dataflow.accept_partials(message, now)
            case messages.Batch():
                self._dataflow.accept_batch(message, now)
                if len(message.readings) >= messages.MIN_ACKNOWLEDGED_BYTES:
                    link.send(messages.BatchAcknowledgement(message.window, self._compute_timer_delay(now)))
            case messages.Ping():
                link.send(messages.Pong(accepts_compression=True, accepts_prefixes=True, accepts_extra_outputs=True))
            case messages.Pong():
                self._dataflow.links.record_pong(link)
            case messages.ReportAcknowledgement():
                self._relay.record_acknowledgement(link)
            case messages.Probe():
                timer_delay = self._overload_monitor.mean_delay
                link.send(messages.ProbeReply(message.sequence, self.feed.number, now.wall, timer_delay))
                self._relay.record_probe(link, message)
                self._select_relays(message.epoch, message.relay_addresses, now)
            case messages.EpochUpdate():
                if record := self.feed.receive_update(link, message):
                    self._activate_epoch(record, now)
            case messages.Watch():
                self.feed.handle_watch(link, message)
            case messages.Subscribe():
                self._dataflow.add_subscriber(link, message)
            case messages.Checkpoint():
                self._dataflow.accept_checkpoint(message)

    def handle_close(self, link: Link, now: Instant) -> None:
        self.feed.handle_close(link)
        self._dataflow.handle_close(link, now)
        for component in (self._relay, self._placer_links, self._relay_links):
            component.handle_close(link, now.monotonic)

    def advance(self, now: Instant) -> float:
        if self._next_heartbeat_time is None:
            self._next_heartbeat_time = now.monotonic
            self._placer_links.set_addresses(self._placer_addresses, now.monotonic)
        if now.monotonic >= self._next_heartbeat_time:
            self._run_periodic_tasks(now.monotonic - self._next_heartbeat_time, now)
        if now.monotonic >= self._relay.next_report_time:
            self._relay.send_report(self._placer_links.list_links(), self.feed.number, now)
        return min(
            self._next_heartbeat_time,
            self._relay.next_report_time,
            self._dataflow.advance(now),
            self._placer_links.advance(now.monotonic),
            self._relay_links.advance(now.monotonic),
        )

    def _run_periodic_tasks(self, timer_delay: float, now: Instant) -> None:
        interval = IDLE_HEARTBEAT_INTERVAL if self.is_idle else HEARTBEAT_INTERVAL
        offset = 0.0 if self._relay.extra_interval else self._heartbeat_offset
        self._next_heartbeat_time = now.find_next_multiple(interval, offset)
        self._relay_links.send(
            self._heartbeat_address, messages.Heartbeat(self._identity.incarnation, now.wall, interval)
        )
        self._dataflow.expire_windows(now)
        for address in self._dataflow.links.collect_silent_addresses(now.monotonic):
            self._placer_links.broadcast(messages.SilentLink(address, now.wall))
        if self._overload_monitor.record_delay(timer_delay, now.monotonic):
            self._placer_links.broadcast(messages.Overloaded(self._overload_monitor.mean_delay))

    def _compute_timer_delay(self, now: Instant) -> float:
        return max(self._overload_monitor.mean_delay, now.monotonic - (self._next_heartbeat_time or math.inf))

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
        epoch = record.epoch
        slot = epoch.find_slot(self._identity.incarnation)
        is_relay = slot is not None and slot in epoch.relay_slots
        report_interval = epoch.report_interval if is_relay else math.inf
        self._relay.set_report_interval(report_interval, now.monotonic, len(epoch.relay_slots))
        self._select_relays(epoch.number, epoch.list_relay_addresses(self._identity.cluster), now)
        jitter = 1 - self._identity.incarnation % 256 / 1024
        self._placer_links.min_backoff = jitter * min(len(epoch.incarnations) * PLACER_BACKOFF_PER_WORKER, MAX_BACKOFF)
        # Placers that hear no worker may be the ones that are cut off. Like the clients, stay on the previous epoch.
        if epoch.incarnations.any() or self._is_leaving:
            self._dataflow.activate_epoch(record, slot, now)
        if self._next_heartbeat_time is not None and not self.is_idle:
            self._next_heartbeat_time = min(self._next_heartbeat_time, now.monotonic + HEARTBEAT_INTERVAL)
        logger.debug("activated an epoch", extra={"epoch": epoch.number})
