"""One node's end of the data plane: sends, acknowledges and forwards data messages. Performs no I/O.

Delivery is at least once and unordered, so every `DataMessage` must be idempotent. Only the final receiver's
acknowledgement counts. No placer takes part, and no epoch is needed beyond the current one.
"""

import logging
import math
from collections.abc import Callable, Collection, Hashable, Iterable
from dataclasses import dataclass

from ridethrough.model.compiled_graph import CompiledGraph
from ridethrough.model.epoch import Epoch
from ridethrough.model.window_schedule import WindowSchedule
from ridethrough.transport import messages
from ridethrough.transport.delivery.envelope import create_envelope, open_envelope
from ridethrough.transport.delivery.forwarders import ForwarderMap
from ridethrough.transport.delivery.links import DataLinks
from ridethrough.transport.delivery.peer import INITIAL_ROUND_TRIP, Destination, Frame, Peer, Route
from ridethrough.transport.delivery.sender import FrameSender
from ridethrough.transport.node import Instant, Link, Network, ProtocolError, Signer

logger = logging.getLogger(__name__)

LINK_UPDATE_SPREAD = 1.5  # seconds; a thousand workers may connect to the same cluster
IDLE_PEER_TIMEOUT = 2.0  # seconds for which a link stays open after a frame, if it is to no declared destination


@dataclass(slots=True, eq=False)
class _DetourLink:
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
        self.initial_round_trip = INITIAL_ROUND_TRIP  # that is assumed for a new direct link
        self.round_trip = 0.0
        self._graphs: list[CompiledGraph] = []
        self._signer = network.keychain
        self._deliver = deliver
        self._on_open = on_open
        self._links = DataLinks(network, self._handle_open)
        self._sender = FrameSender(self._signer, self._links, on_acknowledged, self._count_backlogs)
        self._peers: dict[Destination, Peer] = {}
        self._reconnected_peers: list[Peer] = []
        self._addresses: Collection[str] = ()
        self._spare_addresses: Collection[str] = ()
        self._link_update_time = math.inf
        self._next_report_time = -math.inf

    def set_epoch(self, epoch: Epoch, now: float) -> None:
        self._sender.forwarder_map = ForwarderMap(epoch, self._signer.incarnation)
        self._schedule_link_update(now)

    def set_graphs(self, graphs: Iterable[CompiledGraph]) -> None:
        """Name the pipelines whose frames this node sends. The shortest deadline determines the timeouts."""
        self._graphs = list(graphs)

    def get_schedule(self, graph: CompiledGraph) -> WindowSchedule:
        """Return the schedule of `graph` for the measured `round_trip`."""
        return WindowSchedule.from_graph(graph, self.round_trip)

    def request_acknowledgements(self, now: float) -> None:
        """Ask each receiver to confirm its frames at once. At present every transmission does."""

    def set_destinations(self, addresses: Collection[str], spare_addresses: Collection[str], now: float) -> None:
        """Connect to `addresses` at once. The links to spares and to forwarders follow in the background."""
        if (addresses, spare_addresses) != (self._addresses, self._spare_addresses):
            added = set(addresses).difference(self._addresses)
            self._links.pool.remove_disconnected(added)
            for address in sorted(added):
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
        """Send `message` until it is acknowledged, a frame with the same `key` replaces it, or `expiry` passes.

        `byte_count` is its approximate size, which matters above a few kilobytes.
        """
        peer = self._peers.get(destination)
        if peer is None:
            peer = self._peers[destination] = self._create_peer(destination)
            self._link_update_time = min(self._link_update_time, now + IDLE_PEER_TIMEOUT)
        if isinstance(destination, str):
            self._links.pool.add_address(destination, now)
        peer.add_frame(Frame(destination, message, object() if key is None else key, byte_count, now, max(expiry, now)))
        if peer.direct_route.has_failed:  # one signature serves all frames of this event
            self._sender.schedule_peer(peer)
        else:
            self._sender.transmit_queue(peer, now)

    def cancel_frames(self, destination: Destination) -> None:
        if peer := self._peers.get(destination):
            for frame in list(peer.frames.values()):
                peer.remove_frame(frame)

    def get_sender(self, link: Link) -> Destination | None:
        """Return the authenticated origin of the messages on `link`, or None if it is not a data link."""
        return link.sender if isinstance(link, _DetourLink) else self._links.get_remote_end(link)

    def get_direct_link(self, destination: Destination) -> Link | None:
        return self._links.get_link(destination)

    def get_unacknowledged_bytes(self, destination: Destination) -> int:
        return self._peers[destination].unacknowledged_bytes if destination in self._peers else 0

    @property
    def has_unacknowledged_frames(self) -> bool:
        return any(peer.frames for peer in self._peers.values())

    @property
    def duplicate_count(self) -> int:
        return self._sender.duplicate_count

    def handle_message(self, link: Link, message: messages.DeliveryMessage, now: Instant) -> None:
        match message:
            case messages.AcknowledgementRequest():
                link.send(messages.Acknowledgement(message.sequence))
            case messages.Acknowledgement():
                self._sender.record_acknowledgement(self.get_sender(link), message.sequence, now.monotonic)
            case messages.Envelope() if message.receiver == self._signer.incarnation:
                self._receive_envelope(link, message, now)
            case messages.Envelope():
                if next_link := self._links.get_link(message.receiver):
                    next_link.send(message)
            case messages.Attach():
                self._links.attach_link(link, message.incarnation)
                self._record_connection(message.incarnation)

    def handle_close(self, link: Link, now: float) -> None:
        if (destination := self._links.handle_close(link, now)) and (peer := self._peers.get(destination)):
            peer.record_failure(peer.direct_route, now, is_close=True)
            for frame in (*peer.frames.values(), *peer.queue):
                frame.direct_link = None

    def advance(self, now: float) -> float:
        """Call this after the node's other work, which may have sent frames."""
        if now >= self._link_update_time:
            self._update_links(now)
        reconnect_time = self._links.pool.advance(now)
        while self._reconnected_peers:  # frames wait for the answer: a replay to a crashed worker wastes CPU time
            self._sender.send_probe(self._reconnected_peers.pop(), now)
        return min(self._sender.advance(now), reconnect_time, self._link_update_time)

    def collect_report(self, now: float) -> messages.LinkReport | None:
        """Return the links that were detoured or late since the last report, if there are any and a report is due."""
        if now < self._next_report_time:
            return None
        self._next_report_time = now + 0.9 * messages.LINK_REPORT_INTERVAL  # the caller's timer has jitter
        detoured, delays = [], {}
        for destination, peer in self._peers.items():
            delay = peer.collect_delay(now)
            is_late = delay > messages.LATE_DELIVERY_DELAY
            if (is_late or peer.direct_route.has_failed) and isinstance(destination, str):
                peer.list_detours(self._sender.forwarder_map)  # updates `incarnation`
                if peer.is_detoured(now):
                    detoured.append(peer.incarnation)
                if is_late and peer.incarnation:
                    delays[peer.incarnation] = delay
        peer_count = max(len(self._addresses), len(delays))
        return messages.LinkReport(peer_count, tuple(detoured), delays) if detoured or delays else None

    def _count_backlogs(self) -> tuple[int, int]:
        return sum(bool(peer.frames) for peer in self._peers.values()), len(self._addresses)

    def _create_peer(self, destination: Destination) -> Peer:
        return Peer(destination, direct_route=Route(round_trip=self.initial_round_trip))

    def _receive_envelope(self, link: Link, envelope: messages.Envelope, now: Instant) -> None:
        try:
            sender, contents = open_envelope(self._signer, envelope)
            detour = _DetourLink(self._signer, link, sender)
            for message in contents:
                if isinstance(message, messages.DeliveryMessage):
                    self.handle_message(detour, message, now)
                else:
                    self._deliver(detour, message, now)
        except ProtocolError as error:  # the forwarder may be blameless, so its link stays open
            logger.warning("dropped a forwarded message", extra={"reason": str(error)})

    def _handle_open(self, address: str, link: Link) -> None:
        self._record_connection(address)
        if self._on_open is not None:
            self._on_open(address, link)

    def _record_connection(self, destination: Destination) -> None:
        if (peer := self._peers.get(destination)) and peer.direct_route.has_failed:
            self._reconnected_peers.append(peer)

    def _schedule_link_update(self, now: float) -> None:
        """Handshakes and closes would take CPU time from an epoch's activation. A further epoch postpones nothing."""
        forwarder_map, delay = self._sender.forwarder_map, messages.ACTIVATION_PERIOD
        if forwarder_map is not None and forwarder_map.own_slot is not None:
            spread = LINK_UPDATE_SPREAD * min(len(forwarder_map.epoch.incarnations) / 1000, 1)
            delay += self._signer.incarnation % 1000 / 1000 * spread
        self._link_update_time = min(self._link_update_time, now + delay)

    def _update_links(self, now: float) -> None:
        """Forget the idle peers, close the links that nothing needs, and start opening the spare ones."""
        self._link_update_time, forwarder_map = math.inf, self._sender.forwarder_map
        declared = {*self._addresses, *self._spare_addresses}
        prepared, retained, protected = set(declared), set(), declared
        if forwarder_map is not None and forwarder_map.own_slot is not None:
            prepared.update(forwarder_map.list_forwarders(forwarder_map.own_slot))
            protected = set(self._addresses)
        self._peers |= {key: self._create_peer(key) for key in sorted(declared) if key not in self._peers}
        for destination, peer in list(self._peers.items()):
            detours = peer.list_detours(forwarder_map)
            is_redialed = isinstance(destination, str) and peer.direct_route.has_failed  # each attempt sends a probe
            routes = detours if is_redialed else [peer.direct_route, *detours]
            used_at = max((route.used_at for route in routes), default=-math.inf)
            if destination in declared:
                peer.is_declared = True
                if destination in protected and forwarder_map is not None:
                    routes = detours[: forwarder_map.prepared_count]
                    prepared.update(route.forwarder for route in routes if route.forwarder)
            elif peer.frames or (not peer.is_declared and now < used_at + IDLE_PEER_TIMEOUT):
                self._link_update_time = now + IDLE_PEER_TIMEOUT
            else:
                del self._peers[destination]
                continue
            if isinstance(destination, str):
                retained.add(destination)
                retained.update(route.forwarder for route in detours if route.forwarder and route.used_at > -math.inf)
        self._links.pool.set_spare_addresses(prepared, now)
        self._links.pool.retain_addresses(retained)
