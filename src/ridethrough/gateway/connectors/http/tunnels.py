"""Links between two gateways that pass through a worker. Performs no I/O and reads no clock.

A gateway that is no member has no address, and a partition can separate two members. Each reaches the workers, though.
Every gateway attaches to the same few *hubs*, which pass on its signed envelopes. A tunnel numbers its segments and
closes at the first gap, so it loses messages only as a `Link` may.
"""

import logging
from collections.abc import Callable
from dataclasses import dataclass
from itertools import count

import msgspec

from ridethrough.model.config import Role
from ridethrough.model.encoding import ENCODER, make_decoder
from ridethrough.model.epoch import Epoch
from ridethrough.transport.messages import Attach, Envelope, Message
from ridethrough.transport.messages.gateways import PeerMessage
from ridethrough.transport.node import Instant, Link, Network, ProtocolError, Signer
from ridethrough.transport.pool import LinkPool

logger = logging.getLogger(__name__)

HUB_COUNT = 3  # one is then outside the domains of any two gateways
_AUDIENCE = "tunnel {}"  # a data-plane envelope is not valid as a segment


class _Segment(msgspec.Struct, frozen=True, array_like=True):
    tunnel: int
    is_from_opener: bool
    sequence: int
    message: PeerMessage | None  # None closes the tunnel


_DECODER = make_decoder(_Segment)


def select_hubs(epoch: Epoch) -> dict[str, int]:
    """Return the addresses and cluster indices of live workers that share as few failure domains as possible."""
    domains = epoch.cluster_domains or ((),) * len(epoch.cluster_names)
    candidates = []
    for cluster in range(len(epoch.cluster_names)):
        slots = epoch.get_cluster_slots(cluster)
        if len(live := epoch.incarnations[slots].nonzero()[0]):
            candidates.append((set(domains[cluster]), slots.start + int(live[-1]), cluster))
    hubs, used_domains = dict[str, int](), set[int]()
    while candidates and len(hubs) < HUB_COUNT:
        candidates.remove(best := min(candidates, key=lambda item: len(item[0] & used_domains)))
        used_domains |= best[0]
        hubs[epoch.get_address(best[1])] = best[2]
    return hubs


def order_hubs(epoch: Epoch, hubs: dict[str, int], owners: tuple[int, int]) -> list[str]:
    """A hub in a domain of either gateway is probably on one side of the partition between them, so it comes last."""
    names = {item.cluster for item in epoch.gateways if (item.incarnation or item.last_incarnation) in owners}
    clusters = {epoch.cluster_names.index(name) for name in names.intersection(epoch.cluster_names)}
    domains = epoch.cluster_domains or ((),) * len(epoch.cluster_names)
    used = {domain for cluster in clusters for domain in domains[cluster]}
    addresses = list(hubs)
    start = owners[-1] % max(len(addresses), 1)  # spreads the load
    rotated = addresses[start:] + addresses[:start]
    return sorted(rotated, key=lambda key: (hubs[key] in clusters) + len(used.intersection(domains[hubs[key]])))


@dataclass(eq=False)
class Tunnel:
    """A `Link` to the gateway with the incarnation `peer`."""

    signer: Signer
    hub_link: Link
    peer: int
    number: int
    is_opener: bool
    sent_count: int = 0
    received_count: int = 0
    is_closed: bool = False

    def send(self, message: Message | None) -> None:
        if not self.is_closed:
            payload = ENCODER.encode((self.number, self.is_opener, self.sent_count, message))
            proof = self.signer.sign_payload(_AUDIENCE.format(self.peer), payload)
            self.hub_link.send(Envelope(self.peer, payload, proof))
            self.sent_count += 1

    def close(self) -> None:
        self.send(None)
        self.is_closed = True


class TunnelTable:
    def __init__(
        self,
        network: Network,
        peer_role: Role,
        on_message: Callable[[Link, Message, Instant], None],
        on_close: Callable[[Link, Instant], None],
    ) -> None:
        """Only a token with `peer_role` may open a tunnel to this gateway."""
        self._signer, self._peer_role = network.keychain, peer_role
        self._on_message, self._on_close = on_message, on_close
        self._pool = LinkPool(network, lambda _, link: link.send(Attach(self._signer.incarnation)))
        self._hubs: list[str] = []
        self._tunnels: dict[tuple[int, bool], Tunnel] = {}  # the latest, by peer and by whether this end opened it
        self._numbers = count()

    def set_hubs(self, hubs: list[str], now: Instant) -> None:
        if hubs != self._hubs:
            for link in filter(None, map(self._pool.get_link, sorted(set(self._hubs).difference(hubs)))):
                self._close_tunnels(link, now)
            self._hubs = hubs
            self._pool.set_addresses(hubs, now.monotonic)

    def open_tunnel(self, peer: int, hubs: list[str], now: Instant) -> Tunnel | None:
        """Take the first of `hubs` that has a link. The caller has closed its previous tunnel to `peer`."""
        if (link := next(filter(None, map(self._pool.get_link, hubs)), None)) is None:
            return None
        number = int(now.wall * 1000) << 16 | next(self._numbers) % 2**16  # also differs from a predecessor's
        tunnel = Tunnel(self._signer, link, peer, number, is_opener=True)
        self._tunnels[peer, True] = tunnel
        return tunnel

    def handle_envelope(self, link: Link, envelope: Envelope, now: Instant) -> None:
        if self._pool.get_address(link) is None:
            return
        try:
            audience = _AUDIENCE.format(self._signer.incarnation)
            roles, peer = self._signer.verify_client(envelope.proof, audience, envelope.payload)
            if self._peer_role not in roles:
                raise ProtocolError(f"the sender's token does not have the {self._peer_role} role")
            self._receive_segment(link, peer, _DECODER.decode(envelope.payload), now)
        except (ProtocolError, msgspec.DecodeError) as error:  # the hub may be blameless, so its link stays open
            logger.warning("dropped a message of another gateway", extra={"reason": str(error)})

    def handle_close(self, link: Link, now: Instant) -> None:
        if self._pool.handle_close(link, now.monotonic) is not None:
            self._close_tunnels(link, now)

    def advance(self, now: Instant) -> float:
        return self._pool.advance(now.monotonic)

    def _receive_segment(self, link: Link, peer: int, segment: _Segment, now: Instant) -> None:
        tunnel = self._tunnels.get(key := (peer, not segment.is_from_opener))
        if tunnel is None or tunnel.is_closed or tunnel.number != segment.tunnel:
            if segment.message is None or not segment.is_from_opener:
                return
            accepted = Tunnel(self._signer, link, peer, segment.tunnel, is_opener=False)
            if segment.sequence:  # it was closed at this end, or its start was lost
                accepted.close()
                return
            if tunnel is not None:
                self._close_tunnel(tunnel, now)
            tunnel = self._tunnels[key] = accepted
        if segment.message is None or segment.sequence != tunnel.received_count:
            self._close_tunnel(tunnel, now)
            return
        tunnel.received_count += 1
        try:
            self._on_message(tunnel, segment.message, now)
        except ProtocolError:
            self._close_tunnel(tunnel, now)
            raise

    def _close_tunnels(self, hub_link: Link, now: Instant) -> None:
        for tunnel in [item for item in self._tunnels.values() if item.hub_link is hub_link]:
            self._close_tunnel(tunnel, now)

    def _close_tunnel(self, tunnel: Tunnel, now: Instant) -> None:
        del self._tunnels[tunnel.peer, tunnel.is_opener]
        if not tunnel.is_closed:
            tunnel.close()
            self._on_close(tunnel, now)
