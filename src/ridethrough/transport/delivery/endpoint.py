"""One node's end of the data plane: sends, acknowledges and forwards data messages. Performs no I/O.

Delivery is at least once and unordered, so every `DataMessage` must be idempotent. Only the final receiver's
acknowledgement counts. No placer takes part, and no epoch is needed beyond the current one.
"""

import logging
import math
from collections.abc import Callable, Collection, Hashable, Iterable
from dataclasses import dataclass, replace
from weakref import WeakKeyDictionary

from ridethrough.model.compiled_graph import CompiledGraph
from ridethrough.model.epoch import Epoch
from ridethrough.model.window_schedule import FRAME_SECONDS, TIMER_RESOLUTION, WindowSchedule
from ridethrough.transport import messages
from ridethrough.transport.delivery.envelope import create_envelope, open_envelope
from ridethrough.transport.delivery.forwarders import ForwarderMap
from ridethrough.transport.delivery.links import DataLinks
from ridethrough.transport.delivery.peer import Destination, Frame, Peer
from ridethrough.transport.delivery.requests import RequestTable
from ridethrough.transport.delivery.rerouter import Rerouter
from ridethrough.transport.delivery.sender import FrameSender
from ridethrough.transport.node import Instant, Link, Network, ProtocolError, Signer

logger = logging.getLogger(__name__)

LINK_UPDATE_SPREAD = 1.5  # seconds; a thousand workers may connect to the same cluster
IDLE_PEER_TIMEOUT = 2.0  # seconds for which a link stays open after a frame, if it is to no declared destination
MIN_REPORTED_OUTAGE = 0.9  # seconds after which a rerouted link is reported; a lost packet takes less
ROUND_TRIP_STEP = 0.25  # the relative change at which `Endpoint.round_trip` follows the measurements
INBOUND_SAMPLE_LIFETIME = 3.0  # seconds; a busy link has a request in each
MAX_ROUND_TRIP = 1.0  # that a sender may state
DEFAULT_SCHEDULE = WindowSchedule(window_ms=1000, deadline_ms=1000)


@dataclass(slots=True, eq=False)
class _ForwardedLink:
    """The way back to the sender of one envelope."""

    signer: Signer
    forwarder_link: Link
    sender: int

    def send(self, message: messages.Message) -> None:
        self.forwarder_link.send(create_envelope(self.signer, self.sender, [message]))

    def close(self) -> None:
        """The link to the forwarder serves other senders too, so it stays open."""


class Endpoint:
    """`deliver` receives each forwarded data message. `on_open(address, link)` is called for each new connection."""

    def __init__(
        self,
        network: Network,
        deliver: Callable[[Link, messages.Message, Instant], None],
        on_acknowledged: Callable[[Frame, float], None] | None = None,
        on_open: Callable[[str, Link], None] | None = None,
    ) -> None:
        self.round_trip = 0.0  # the longest to or from a worker, without queueing delays
        self._signer = network.keychain
        self._deliver = deliver
        self._on_open = on_open
        self._links = DataLinks(network, self._handle_open)
        self._requests = RequestTable(DEFAULT_SCHEDULE)
        self._rerouter = Rerouter(self._signer, self._links, self._requests)
        self._sender = FrameSender(self._links, self._requests, self._rerouter, on_acknowledged)
        self._peers: dict[Destination, Peer] = {}
        self._schedules: WeakKeyDictionary[CompiledGraph, WindowSchedule] = WeakKeyDictionary()
        self._addresses: Collection[str] = ()
        self._spare_addresses: Collection[str] = ()
        self._link_update_time = math.inf
        self._inbound_round_trip, self._inbound_expiry = 0.0, -math.inf  # the longest that senders have stated
        self._report_time = -math.inf  # of the last one that was due

    def set_epoch(self, epoch: Epoch, now: float) -> None:
        self._rerouter.forwarder_map = ForwarderMap(epoch, self._signer.incarnation)
        self._schedule_link_update(now)

    def set_graphs(self, graphs: Iterable[CompiledGraph]) -> None:
        """Name the pipelines whose frames this node sends. The shortest deadline determines the timeouts."""
        graph = min(graphs, key=lambda item: item.deadline_ms, default=None)
        self._requests.schedule = DEFAULT_SCHEDULE if graph is None else self.get_schedule(graph)

    def get_schedule(self, graph: CompiledGraph) -> WindowSchedule:
        """Return the schedule of `graph` for the measured `round_trip`."""
        if (schedule := self._schedules.get(graph)) is None:
            schedule = self._schedules[graph] = WindowSchedule.from_graph(graph, self.round_trip)
        return schedule

    def shorten_first_timeouts(self) -> None:
        """Copy a new link's first frames without waiting for its handshakes. For a node that sends few frames."""
        self._requests.allows_for_handshakes = False

    def request_acknowledgements(self, now: float) -> None:
        """Make the next call of `advance` ask each receiver to confirm its frames, regardless of the rate limit."""
        for peer in self._peers.values():
            if peer.frames:
                peer.request_time, self._sender.ready_peers[peer] = -math.inf, None

    def set_destinations(self, addresses: Collection[str], spare_addresses: Collection[str], now: float) -> None:
        """Connect to `addresses` at once. The links to spares and to forwarders follow in the background."""
        if (addresses, spare_addresses) != (self._addresses, self._spare_addresses):
            added = set(addresses).difference(self._addresses)
            self._links.pool.remove_disconnected(added)
            for address in sorted(added):
                peer = self._peers.get(address) or self._add_peer(address)
                peer.is_declared, self._sender.ready_peers[peer] = True, None
                self._links.pool.add_address(address, now)
            self._addresses, self._spare_addresses = addresses, spare_addresses
            self._schedule_link_update(now)

    def send(
        self,
        destination: Destination,
        message: messages.DataMessage,
        now: float,
        expiry: float,
        key: Hashable = None,
        byte_count: int = 0,
    ) -> None:
        """Send `message` until it is confirmed, a frame with the same `key` replaces it, or `expiry` passes.

        `byte_count` is its approximate size, which matters above a few kilobytes. It leaves in the next `advance`.
        """
        if (peer := self._peers.get(destination)) is None:
            peer = self._add_peer(destination)
            self._link_update_time = min(self._link_update_time, now + IDLE_PEER_TIMEOUT)
        if peer.link is None and isinstance(destination, str):
            self._links.pool.add_address(destination, now)
        peer.add_frame(Frame(destination, message, key, byte_count, expiry if expiry > now else now), now)
        self._sender.ready_peers[peer] = None

    def cancel_frames(self, destination: Destination) -> None:
        if peer := self._peers.get(destination):
            for frame in list(peer.frames.values()):
                peer.finish_frame(frame)

    def get_sender(self, link: Link) -> Destination | None:
        """Return the authenticated origin of the messages on `link`, or None if it is not a data link."""
        return link.sender if isinstance(link, _ForwardedLink) else self._links.get_remote_end(link)

    def get_direct_link(self, destination: Destination) -> Link | None:
        return self._links.get_link(destination)

    def get_unacknowledged_bytes(self, destination: Destination) -> int:
        return self._peers[destination].unacknowledged_bytes if destination in self._peers else 0

    def count_bytes_in_flight(self) -> int:
        """Return the unacknowledged bytes on the direct links that have no outage."""
        return sum(peer.unacknowledged_bytes for peer in self._peers.values() if peer.outage is None)

    def list_interrupted(self) -> set[Destination]:
        """Return the destinations whose direct link has an outage."""
        return {destination for destination, peer in self._peers.items() if peer.outage is not None}

    @property
    def has_unacknowledged_frames(self) -> bool:
        return any(peer.frames for peer in self._peers.values())

    @property
    def duplicate_count(self) -> int:
        return self._rerouter.copy_count

    def handle_message(self, link: Link, message: messages.DeliveryMessage, now: Instant) -> None:
        match message:
            case messages.AcknowledgementRequest():
                link.send(messages.Acknowledgement(message.sequence))
                longest = self._inbound_round_trip if now.monotonic < self._inbound_expiry else 0.0
                if longest < message.round_trip < MAX_ROUND_TRIP:
                    self._inbound_round_trip, self._inbound_expiry = (
                        message.round_trip,
                        now.monotonic + INBOUND_SAMPLE_LIFETIME,
                    )
            case messages.Acknowledgement():
                neighbor = self.get_sender(link.forwarder_link) if type(link) is _ForwardedLink else None
                self._sender.record_acknowledgement(self.get_sender(link), neighbor, message.sequence, now.monotonic)
            case messages.Envelope() if message.receiver == self._signer.incarnation:
                self._receive_envelope(link, message, now)
            case messages.Envelope():
                if next_link := self._links.get_link(message.receiver):
                    next_link.send(message)
            case messages.Attach():
                self._links.attach_link(link, message.incarnation)
                self._record_link_change(message.incarnation)

    def handle_close(self, link: Link, now: float) -> None:
        if destination := self._links.handle_close(link, now):
            self._record_link_change(destination)

    def advance(self, now: float) -> float:
        """Call this after the node's other work, which may have sent frames."""
        if now >= self._link_update_time:
            self._update_links(now)
        reconnect_time = self._links.pool.advance(now)
        return min(self._sender.advance(now), reconnect_time, self._link_update_time)

    def collect_report(self, now: float) -> messages.LinkReport | None:
        """Return the links that were rerouted or late since the last report, if there are any and a report is due.

        Call this at least every LINK_REPORT_INTERVAL. It also updates `round_trip`.
        """
        if now < self._report_time + 0.9 * messages.LINK_REPORT_INTERVAL:  # the caller's timer has jitter
            return None
        previous_time, self._report_time = self._report_time, now
        self._rerouter.forget_requests(now)
        rerouted, delays = [], {}
        for destination, peer in self._peers.items():
            if type(destination) is not str:
                continue
            if not peer.frames and peer.used_at < previous_time:
                peer.waiting_since = math.inf
            delay, peer.longest_delay = max(peer.longest_delay, now - peer.waiting_since), 0.0
            is_late = delay > self._requests.schedule.acknowledgement_timeout
            if is_late or peer.outage is not None:
                routes = peer.list_routes(self._rerouter.forwarder_map)  # updates `incarnation`
                is_lasting = peer.outage is not None and now >= peer.outage.start_time + MIN_REPORTED_OUTAGE
                if is_lasting and any(route.is_proven for route in routes):
                    rerouted.append(peer.incarnation)
                if is_late and peer.incarnation:
                    delays[peer.incarnation] = delay
        self._update_round_trip(now)
        if not (rerouted or delays):
            return None
        self._rerouter.budget.charge_cost(1.0, now)
        return messages.LinkReport(max(len(self._addresses), len(delays)), tuple(rerouted), delays)

    def _update_round_trip(self, now: float) -> None:
        """Flushes reach their consumers in time only if the workers agree on this value.

        So a worker with only local consumers uses its inputs' links, and a new link does not raise an earlier value.
        """
        # The inbound value outlasts its expiry by the interval in which another request replaces it.
        round_trip = self._inbound_round_trip if now < self._inbound_expiry + INBOUND_SAMPLE_LIFETIME else 0.0
        minima = []
        for destination, peer in self._peers.items():
            if type(destination) is str and len((measured := peer.round_trip).samples) > 1:
                limit = math.inf if measured.is_stable else self.round_trip or math.inf
                minima.append(min(measured.minimum, limit))
        if minima:
            # A client sends to all of its peers at once, so every sample of the last ones includes that burst.
            burst_seconds = len(minima) * FRAME_SECONDS if self._rerouter.is_client else 0.0
            round_trip = max(round_trip, min(minima), max(minima) - burst_seconds)
        if round_trip and abs(round_trip - self.round_trip) > ROUND_TRIP_STEP * self.round_trip + TIMER_RESOLUTION:
            self.round_trip = round_trip
            self._schedules.clear()
            self._requests.schedule = replace(self._requests.schedule, round_trip=round_trip)

    def _add_peer(self, destination: Destination) -> Peer:
        peer = self._peers[destination] = Peer(destination)
        self._rerouter.budget.peer_count = len(self._peers)
        return peer

    def _remove_peer(self, peer: Peer) -> None:
        del self._peers[peer.destination]
        self._sender.remove_peer(peer)
        self._rerouter.budget.peer_count = len(self._peers)

    def _receive_envelope(self, link: Link, envelope: messages.Envelope, now: Instant) -> None:
        try:
            sender, contents = open_envelope(self._signer, envelope)
            return_link = _ForwardedLink(self._signer, link, sender)
            for message in contents:
                if isinstance(message, messages.DeliveryMessage):
                    self.handle_message(return_link, message, now)
                else:
                    self._deliver(return_link, message, now)
        except ProtocolError as error:  # the forwarder may be blameless, so its link stays open
            logger.warning("dropped a forwarded message", extra={"reason": str(error)})

    def _handle_open(self, address: str, link: Link) -> None:
        self._record_link_change(address)
        if self._on_open is not None:
            self._on_open(address, link)

    def _record_link_change(self, destination: Destination) -> None:
        if peer := self._peers.get(destination):
            self._sender.ready_peers[peer] = None

    def _schedule_link_update(self, now: float) -> None:
        """Handshakes and closes would take CPU time from an epoch's activation. A further epoch postpones nothing."""
        forwarder_map, delay = self._rerouter.forwarder_map, messages.ACTIVATION_PERIOD
        if forwarder_map is not None and forwarder_map.own_slot is not None:
            spread = LINK_UPDATE_SPREAD * min(len(forwarder_map.epoch.incarnations) / 1000, 1)
            delay += self._signer.incarnation % 1000 / 1000 * spread
        self._link_update_time = min(self._link_update_time, now + delay)

    def _update_links(self, now: float) -> None:
        """Forget the idle peers, close the links that nothing needs, and start opening the spare ones."""
        self._link_update_time, forwarder_map = math.inf, self._rerouter.forwarder_map
        prepared, retained = {*self._addresses, *self._spare_addresses}, set()
        protected = [peer for address in sorted(self._addresses) if (peer := self._peers.get(address))]
        if forwarder_map is not None and forwarder_map.own_slot is not None:
            prepared.update(forwarder_map.list_forwarders(forwarder_map.own_slot))
        else:
            protected += [Peer(address) for address in self._spare_addresses]
        for destination, peer in list(self._peers.items()):
            if destination not in self._addresses and destination not in self._spare_addresses:
                if not peer.frames and (peer.is_declared or now >= peer.used_at + IDLE_PEER_TIMEOUT):
                    self._remove_peer(peer)
                    continue
                self._link_update_time = now + IDLE_PEER_TIMEOUT
            if isinstance(destination, str):
                retained.add(destination)
                retained.update(item.forwarder for item in peer.list_routes(forwarder_map) if item.used_at > -math.inf)
        count = 0 if forwarder_map is None else forwarder_map.prepared_count
        prepared.update(route.forwarder for peer in protected for route in peer.list_routes(forwarder_map)[:count])
        self._links.pool.set_spare_addresses(prepared, now)
        self._links.pool.retain_addresses(retained)
