"""A gateway's heartbeats, its leave and its lease. Performs no I/O and reads no clock.

The *lease* bounds how long a gateway can miss an epoch unknowingly. Placers and relays send each epoch ahead of
their answer to a ping. A majority of the placers renew the lease, or, so that ingestion outlasts them, a majority of
the watched relays, which are outside the gateway's failure domains and known to the placers. It runs from the time of
the ping, so an answer that was buffered during a pause renews nothing.
"""

import logging
import math
from collections.abc import Callable, Collection

from msgspec.structs import replace

from ridethrough.client.reachability import ReachabilityProbe
from ridethrough.gateway.config import GatewayConfig
from ridethrough.model.epoch import EpochRecord
from ridethrough.model.epoch.membership import GATEWAY_HEARTBEAT_INTERVAL, LEASE_MS, GatewayMember
from ridethrough.model.epoch.owners import SHARDED_HTTP
from ridethrough.transport.messages import (
    ConnectorReply,
    Envelope,
    Forward,
    ForwardReply,
    GatewayHeartbeat,
    GatewayProbe,
    GatewayRefusal,
    LeaseRequest,
    Message,
    PartitionReport,
    Ping,
    Pong,
)
from ridethrough.transport.node import Instant, Link, Network, Node

logger = logging.getLogger(__name__)

LEASE = LEASE_MS / 1000
RENEWAL_INTERVAL = LEASE / 5
LEASE_GRACE_PERIOD = 0.5  # seconds of unanswered pings for which requests wait for an expired lease
CONFIRMATION_TIMEOUT = 6.0  # without a lease; above the time in which the probe notices a partition
MAX_PENDING_PINGS = 32  # on one link
LOADING_SECONDS_PER_SOURCE = 2e-5  # five times what an idle core needs to index a catalog, without heartbeats
UNREACHABLE_PERIOD = 30.0  # for which a report outlasts the partition, so that a flapping link moves few shards


def _find_majority_time(times: dict[str, float], addresses: Collection[str]) -> float:
    """Return the latest time that a majority of `addresses` have reached."""
    ordered = sorted((times.get(address, -math.inf) for address in addresses), reverse=True)
    return ordered[len(ordered) // 2] if ordered else -math.inf


def _find_forwarding_deadline(record: EpochRecord) -> float:
    """Return `GatewayHeartbeat.deadline`."""
    epoch = record.epoch
    names = {item.pipeline for item in epoch.ownerships if any(group.input == SHARDED_HTTP for group in item.groups)}
    graphs = (record.graphs[item.graph_digest] for item in epoch.deployments if item.name in names)
    return min((graph.deadline_ms / 1000 for graph in graphs), default=math.inf)


class Membership:
    """The `Node` of a gateway. It follows the epochs, and after `join_cluster` also sends heartbeats."""

    def __init__(self, config: GatewayConfig, network: Network) -> None:
        self.network = network
        self.owner = network.keychain.incarnation
        self.is_enabled = config.joins_cluster
        self.probe = ReachabilityProbe([placer.address for placer in config.placers], network)
        self.record: EpochRecord | None = None
        self.on_epoch: list[Callable[[EpochRecord], None]] = []
        self.forwarder: Node | None = None  # receives the messages of other gateways
        self.report_handlers: dict[bytes, Callable[[PartitionReport], None]] = {}  # of the Kafka readers
        self.on_connector_reply: Callable[[ConnectorReply], None] = lambda _: None
        self.refusal: str | None = None  # why the placers do not admit this gateway
        self.placer_time = -math.inf  # when the latest ping was sent that a majority of the placers have answered
        self._config = config
        self._follower = self.probe.follower
        self.placer_links = self._follower.placer_links
        self._follower.host_cluster, self._follower.holds_lease = config.cluster, True
        self._identity: GatewayMember | None = None
        self._addresses: dict[int, str] = {}  # of the gateways that are up, by incarnation
        self._unreachable: dict[int, float] = {}  # by incarnation: when the report expires
        self._next_heartbeat_time, self._next_ping_time = math.inf, -math.inf
        self._answer_times: dict[str, float] = {}  # by address: when the latest answered ping was sent
        self._ping_times: dict[Link, list[float]] = {}  # of the unanswered pings on each link
        self._lease_time, self._deadline = -math.inf, math.inf
        self._expected_gap, self._gap_end_time = 0.0, -math.inf
        self._unanswered_count = 0  # rounds of pings without a lease; a count, so that a stall adds only one

    @property
    def is_member(self) -> bool:
        return self.owner in self._addresses

    def find_address(self, owner: int) -> str | None:
        return self._addresses.get(owner)

    def has_lease(self, now: float) -> bool:
        return now < self._lease_time + LEASE

    def has_lost_lease(self, now: float) -> bool:
        """False if the lease has expired only because this process has stalled or has just started."""
        return not self.has_lease(now) and self._unanswered_count * RENEWAL_INTERVAL > LEASE_GRACE_PERIOD

    def is_connected(self) -> bool:
        return self.probe.reaches_majority

    def is_epoch_confirmed(self, since: float, now: float) -> bool:
        """Whether a lease that began after `since` holds. Without a lease, a gateway that reaches the relays waits."""
        if self.has_lease(now):
            return self._lease_time >= since
        return self._unanswered_count * RENEWAL_INTERVAL >= CONFIRMATION_TIMEOUT and self.is_connected()

    def hears_placers(self, now: float) -> bool:
        return now < self.placer_time + LEASE

    def join_cluster(self, http_address: str, peer_address: str) -> None:
        """Call this once both addresses are bound, which proves that no predecessor serves them."""
        config = self._config
        self._identity = GatewayMember(
            name=config.name or http_address,
            cluster=config.cluster or "",
            capacity=config.capacity,
            incarnation=self.owner,
            address=peer_address,
            max_lead_ms=config.max_lead_ms,
            http_address=http_address,
        )
        self._next_heartbeat_time = -math.inf

    def leave_cluster(self) -> None:
        """Ask the placers to move this gateway's shards. `is_member` becomes False once they have."""
        if self._identity is not None:
            self._identity, self._next_heartbeat_time = replace(self._identity, is_leaving=True), -math.inf

    def report_unreachable(self, owner: int, now: float) -> None:
        """Ask the placers to give no shards to one of this gateway and `owner`. They may hear both."""
        self._unreachable[owner] = now + UNREACHABLE_PERIOD

    def ping_placers(self, now: float) -> None:
        for link in self.placer_links.list_links():
            self._send_ping(link, now, MAX_PENDING_PINGS)

    def send_heartbeat(self) -> None:
        if self._identity is not None:
            member = replace(self._identity, unreachable=tuple(sorted(self._unreachable.keys() & self._addresses)))
            self._follower.placer_links.broadcast(GatewayHeartbeat(member, self._expected_gap, self._deadline))

    def handle_message(self, link: Link, message: Message, now: Instant) -> None:
        match message:
            case Forward() | ForwardReply() | GatewayProbe() | Envelope():
                if self.forwarder is not None:
                    self.forwarder.handle_message(link, message, now)
            case PartitionReport():
                if handler := self.report_handlers.get(message.connector):
                    handler(message)
            case ConnectorReply():
                self.on_connector_reply(message)
            case GatewayRefusal():
                if self.refusal != message.reason and not self.is_member:
                    logger.error("the placers do not admit this gateway: %s", message.reason)
                    self.refusal = message.reason
            case Pong() if self._ping_times.get(link):
                request_time = self._ping_times[link].pop(0)
                if address := self._follower.placer_links.get_address(link) or self._follower.relay_links.get_address(
                    link
                ):
                    self._renew_lease(address, request_time)
            case _:
                self.probe.handle_message(link, message, now)
                if (record := self._follower.feed.record) is not self.record and record is not None:
                    self._expect_catalogs(record, now.monotonic)
                    self._adopt_record(record)

    def handle_close(self, link: Link, now: Instant) -> None:
        self.probe.handle_close(link, now)
        if self.forwarder is not None:
            self.forwarder.handle_close(link, now)

    def advance(self, now: Instant) -> float:
        next_time = self.probe.advance(now)
        if self._identity is not None and now.monotonic >= self._next_heartbeat_time:
            self._next_heartbeat_time = now.find_next_multiple(GATEWAY_HEARTBEAT_INTERVAL)
            self._unreachable = {key: time for key, time in self._unreachable.items() if time > now.monotonic}
            self._expected_gap *= now.monotonic < self._gap_end_time
            # Without a lease it accepts nothing, so placers that still hear it must replace it.
            if self.has_lease(now.monotonic) or self._lease_time == -math.inf:
                self.send_heartbeat()
        if now.monotonic >= self._next_ping_time:
            self._next_ping_time = now.find_next_multiple(RENEWAL_INTERVAL)
            self._unanswered_count = 0 if self.has_lease(now.monotonic) else self._unanswered_count + 1
            self._send_pings(now.monotonic)
        if self.forwarder is not None:
            next_time = min(next_time, self.forwarder.advance(now))
        return min(next_time, self._next_heartbeat_time, self._next_ping_time)

    def _send_pings(self, now: float) -> None:
        links = [*self._follower.placer_links.list_links(), *self._follower.relay_links.list_links()]
        self._ping_times = {link: self._ping_times.get(link, []) for link in links}
        for link in links:
            self._send_ping(link, now, max_pending_count=1)

    def _send_ping(self, link: Link, now: float, max_pending_count: int) -> None:
        if len(times := self._ping_times.setdefault(link, [])) < max_pending_count:
            times.append(now)
            request = LeaseRequest(self.owner, self._follower.feed.number, tuple(self._follower.relay_addresses))
            link.send(Ping() if self.placer_links.get_address(link) is None else request)

    def _renew_lease(self, address: str, request_time: float) -> None:
        self._answer_times[address] = request_time
        self.placer_time = _find_majority_time(self._answer_times, self.network.keychain.placer_addresses)
        relay_time = _find_majority_time(self._answer_times, self._follower.relay_addresses)
        if (lease_time := max(self.placer_time, relay_time)) > self._lease_time:
            self._lease_time, self._unanswered_count = lease_time, 0

    def _expect_catalogs(self, record: EpochRecord, now: float) -> None:
        """All members load a new catalog at once, so a timeout would remove both owners of a shard."""
        known = {item.catalog_digest for item in self.record.epoch.deployments} if self.record else ()
        added = (item for item in record.epoch.deployments if item.catalog_digest not in known)
        if count := sum(record.graphs[item.graph_digest].source_count for item in added):
            self._expected_gap += count * LOADING_SECONDS_PER_SOURCE
            self._gap_end_time = now + 2 * self._expected_gap
            self.send_heartbeat()

    def _adopt_record(self, record: EpochRecord) -> None:
        was_member, self.record = self.is_member, record
        self._addresses = {item.incarnation: item.address for item in record.epoch.gateways if item.incarnation}
        self._deadline = _find_forwarding_deadline(record)
        if self.is_member != was_member and self._identity is not None:
            self.refusal, self._identity = None, replace(self._identity, last_incarnation=self.owner)
            logger.info("joined" if self.is_member else "left", extra={"epoch": record.epoch.number})
        for listener in self.on_epoch:
            listener(record)
