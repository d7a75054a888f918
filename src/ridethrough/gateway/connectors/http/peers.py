"""A gateway's links to the others, and which of those it cannot reach. Performs no I/O and reads no clock.

The placers detect a failed gateway. These probes detect a partition between two gateways that the placers both hear.
While a peer's direct link is silent, or if it has none, a tunnel through a worker replaces it.

An answer also *confirms* that the peer has taken over no shard in an epoch that this gateway lacks.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import cast

from ridethrough.gateway.connectors.http.tunnels import HUB_COUNT, TunnelTable, order_hubs, select_hubs
from ridethrough.gateway.membership import LEASE, Membership
from ridethrough.model.config import Role
from ridethrough.model.epoch import EpochRecord
from ridethrough.model.epoch.owners import SHARDED_HTTP
from ridethrough.model.window_schedule import MAX_SHORT_WAIT, WindowSchedule
from ridethrough.transport.messages import GatewayProbe
from ridethrough.transport.node import Instant, Link, MeteredLink
from ridethrough.transport.pool import LinkPool

REPORT_INTERVAL = 0.2  # aligned in fleet time, so that the placers get all reports of one partition together
UNREACHABLE_TIMEOUT = 0.7  # seconds; a gateway that is itself cut off has noticed that by then
TUNNEL_TIMEOUT = UNREACHABLE_TIMEOUT / (HUB_COUNT + 1)  # so that every hub is tried before a peer is unreachable
TCP_ACKNOWLEDGEMENT_TIMEOUT = 0.1  # seconds; above a round trip and TCP's delay of an acknowledgement
MAX_TIMER_DELAY = 0.15  # seconds; after a longer one, this gateway is the slow one
IDLE_TIMEOUT = 10.0  # seconds for which a peer without an address is probed after a request has needed it


@dataclass(eq=False)
class _Peer:
    address: str | None  # None if it is no member
    used_time: float = math.inf
    # Of the first probe since the last answer: by any route, on the direct link, and in the tunnel.
    probe_time: float = math.inf
    direct_probe_time: float = math.inf
    tunnel_probe_time: float = math.inf
    tunnel: Link | None = None
    attempt_count: int = 0  # of tunnels that got no answer, since the direct link last did
    is_tunneled: bool = False
    confirmed_time: float = -math.inf  # when the latest probe was sent whose answer has confirmed this gateway's epoch
    vote_count: int = 0  # consecutive answers on the route that is not in use


class PeerLinks:
    def __init__(self, membership: Membership, on_close: Callable[[int, Link], None]) -> None:
        """`on_close` gets a gateway's incarnation, and the link to it that has closed or is no longer used."""
        self.unreachable: set[int] = set()
        self.has_http_readings = False  # without them, a report would only cause epochs
        role = Role.GATEWAY if membership.is_enabled else Role.PRODUCER
        self.tunnels = TunnelTable(membership.network, role, membership.handle_message, membership.handle_close)
        self._membership = membership
        self._on_close = on_close
        self._pool = LinkPool(membership.network, lambda *_: None)
        self._record: EpochRecord | None = None
        self._was_member = False
        self.shard_epoch = 0  # the caller raises it before it acts on that epoch's shards
        self._peers: dict[int, _Peer] = {}  # by incarnation
        self._hubs: dict[str, int] = {}
        self._probing_links: dict[Link, None] = {}
        self._probe_interval = MAX_SHORT_WAIT
        self._next_probe_time = self._next_report_time = self._isolation_time = self._time = -math.inf

    def find_link(self, owner: int) -> Link | None:
        """Among gateways that are no members, the first call starts opening the link."""
        if not self._membership.is_enabled:
            if owner not in self._peers:
                self._peers[owner] = _Peer(None)
                self._next_probe_time = self._time
            self._peers[owner].used_time = self._time
        if (peer := self._peers.get(owner)) is None:
            return None
        return peer.tunnel if peer.is_tunneled else self._pool.get_link(peer.address or "")

    @property
    def next_probe_time(self) -> float:
        return self._next_probe_time if self._peers else math.inf

    def find_confirmed_time(self) -> float:
        """Return the latest time at which no other member can have counted a source of this gateway's shards.

        Relays cannot tell: those that are cut off with this gateway lack the epoch of the takeover too.
        """
        if not self._membership.is_enabled:
            return math.inf
        peer_time = min((peer.confirmed_time for peer in self._peers.values()), default=math.inf)
        return max(peer_time, self._membership.placer_time)

    def request_confirmation(self, now: Instant) -> None:
        """Ask the placers and the peers at once, so that the failure of either delays nothing."""
        self._membership.ping_placers(now.monotonic)
        for link in filter(None, map(self.find_link, self._peers)):
            link.send(GatewayProbe(send_time=now.monotonic))

    def handle_probe(self, link: Link, probe: GatewayProbe) -> None:
        if not probe.is_reply:
            self._probing_links[link] = None
            link.send(GatewayProbe(True, probe.send_time, self._membership.owner, self.shard_epoch))
        elif owner := self._find_owner(link):
            peer, record = self._peers[owner], self._record
            if probe.incarnation == owner and record is not None and probe.shard_epoch <= record.epoch.number:
                peer.confirmed_time = max(peer.confirmed_time, probe.send_time)
            if is_tunnel := link is peer.tunnel:
                peer.tunnel_probe_time = math.inf
            else:
                peer.direct_probe_time, peer.attempt_count = math.inf, 0
            peer.probe_time = math.inf
            self.unreachable.discard(owner)
            self._select_route(owner, peer, is_tunnel)

    def send_probe_replies(self) -> None:
        """Answer the probes that may have arrived but have not been read."""
        for link in self._probing_links:
            link.send(GatewayProbe(is_reply=True))

    def handle_close(self, link: Link, now: Instant) -> None:
        self._probing_links.pop(link, None)
        if owner := self._find_owner(link):
            if link is (peer := self._peers[owner]).tunnel:
                self._close_tunnel(owner, peer)
            elif not peer.is_tunneled:
                self._on_close(owner, link)
        self._pool.handle_close(link, now.monotonic)
        self.tunnels.handle_close(link, now)

    def advance(self, now: Instant, needs_hubs: bool) -> float:
        self._time = now.monotonic
        if (record := self._membership.record) is not self._record and record is not None and needs_hubs:
            self._adopt_record(record, now)
        next_time = min(self._pool.advance(now.monotonic), self.tunnels.advance(now))
        if self._peers and now.monotonic >= self._next_probe_time:
            if now.monotonic > self._next_probe_time + MAX_TIMER_DELAY:  # answers may be waiting to be read
                self._isolation_time = now.monotonic
                for peer in self._peers.values():
                    peer.probe_time += now.monotonic - self._next_probe_time
            self._next_probe_time = now.find_next_multiple(self._probe_interval)
            self._find_unreachable(now)
            for owner, peer in self._peers.items():
                self._send_probes(owner, peer, now)
        return next_time

    def _find_owner(self, link: Link) -> int:
        address = self._pool.get_address(link) or ""
        return next((key for key, peer in self._peers.items() if peer.tunnel is link or peer.address == address), 0)

    def _select_route(self, owner: int, peer: _Peer, is_tunnel: bool) -> None:
        """A change repeats what was in transit. So one answer does not decide it, and a return takes a lease period."""
        if is_tunnel and not peer.is_tunneled:
            peer.vote_count += 1
            if peer.address is None or peer.vote_count >= 2:
                link, peer.is_tunneled, peer.vote_count = self.find_link(owner), True, 0
                if link is not None:
                    self._on_close(owner, link)
            elif peer.tunnel is not None:
                peer.tunnel.send(GatewayProbe())
        elif not is_tunnel:
            peer.vote_count += 1
            if not peer.is_tunneled or peer.vote_count * self._probe_interval >= LEASE:
                self._close_tunnel(owner, peer)

    def _close_tunnel(self, owner: int, peer: _Peer) -> None:
        tunnel, was_used = peer.tunnel, peer.is_tunneled
        peer.tunnel, peer.is_tunneled, peer.vote_count, peer.tunnel_probe_time = None, False, 0, math.inf
        if tunnel is not None:
            tunnel.close()
            if was_used:
                self._on_close(owner, tunnel)

    def _send_probes(self, owner: int, peer: _Peer, now: Instant) -> None:
        is_silent = peer.address is None or (peer.direct_probe_time < now.monotonic and self._is_stalled(peer.address))
        peer.probe_time = min(peer.probe_time, now.monotonic)
        if peer.address is not None:
            peer.direct_probe_time = min(peer.direct_probe_time, now.monotonic)
            self._pool.send(peer.address, GatewayProbe(send_time=now.monotonic))
        # A tunnel that has worked may be slow because its peer is busy, and another one would repeat its frames.
        if peer.tunnel_probe_time + TUNNEL_TIMEOUT * (1 + peer.is_tunneled) < now.monotonic:
            peer.attempt_count += 1
            self._close_tunnel(owner, peer)
        if is_silent and peer.tunnel is None and self._record is not None:
            hubs = order_hubs(self._record.epoch, self._hubs, (self._membership.owner, owner))
            start = peer.attempt_count % max(len(hubs), 1)
            peer.tunnel = self.tunnels.open_tunnel(owner, hubs[start:] + hubs[:start], now)
        if peer.tunnel is not None:
            peer.tunnel_probe_time = min(peer.tunnel_probe_time, now.monotonic)
            peer.tunnel.send(GatewayProbe(send_time=now.monotonic))

    def _is_stalled(self, address: str) -> bool:
        """False if the peer's host acknowledges the link's bytes: a tunnel's signatures would only load a busy peer."""
        if not hasattr(link := self._pool.get_link(address), "measure_progress_age"):
            return True
        return (cast(MeteredLink, link).measure_progress_age() or 0.0) > TCP_ACKNOWLEDGEMENT_TIMEOUT

    def _find_unreachable(self, now: Instant) -> None:
        """A gateway that is itself cut off or stalled must not accuse the others."""
        if now.monotonic < self._next_report_time:
            return
        self._next_report_time = now.find_next_multiple(REPORT_INTERVAL) - self._probe_interval / 2
        if not (self._membership.is_member and self._membership.hears_placers(now.monotonic + LEASE / 2)):
            self._isolation_time = now.monotonic
        for owner, peer in list(self._peers.items()):
            if peer.probe_time + UNREACHABLE_TIMEOUT < now.monotonic:
                self.unreachable.add(owner)
            if (
                self.has_http_readings
                and max(peer.probe_time, self._isolation_time) + UNREACHABLE_TIMEOUT < now.monotonic
            ):
                self._membership.report_unreachable(owner, now.monotonic)
            if peer.used_time + IDLE_TIMEOUT < now.monotonic and owner not in self.unreachable:
                self._remove_peer(owner)

    def _remove_peer(self, owner: int) -> None:
        peer = self._peers.pop(owner)
        self.unreachable.discard(owner)
        self._close_tunnel(owner, peer)
        if (link := self._pool.get_link(peer.address or "")) is not None:
            self._on_close(owner, link)

    def _adopt_record(self, record: EpochRecord, now: Instant) -> None:
        self._record, ownerships = record, record.epoch.ownerships
        self.has_http_readings = any(group.input == SHARDED_HTTP for item in ownerships for group in item.groups)
        waits = (WindowSchedule.from_graph(graph).short_wait for graph in record.graphs.values())
        self._probe_interval = min(waits, default=MAX_SHORT_WAIT) if self.has_http_readings else MAX_SHORT_WAIT
        if self._membership.is_enabled:
            self._adopt_members(record, now.monotonic)
        else:
            owners = {owner for item in ownerships for group in item.groups for owner in group.owners}
            for owner in [owner for owner in self._peers if owner not in owners]:
                self._remove_peer(owner)
        is_alone = self._membership.is_enabled and not self._peers
        self._hubs = {} if is_alone else select_hubs(record.epoch)
        self.tunnels.set_hubs(list(self._hubs), now)

    def _adopt_members(self, record: EpochRecord, now: float) -> None:
        """While no gateway is up, the shards keep owners that the placers take to be down."""
        owners = {owner for item in record.epoch.ownerships for shard in item.shards for owner in shard.owners}
        members = (item for item in record.epoch.gateways if item.incarnation or item.last_incarnation in owners)
        addresses = {item.incarnation or item.last_incarnation: item.address for item in members}
        addresses.pop(self._membership.owner, None)
        has_returned = self._membership.is_member and not self._was_member  # a silent link may be backing off
        for owner, peer in list(self._peers.items()):
            if (has_returned and peer.direct_probe_time + TUNNEL_TIMEOUT < now) or addresses.get(owner) != peer.address:
                self._remove_peer(owner)
        self._pool.retain_addresses({peer.address or "" for peer in self._peers.values()})
        self._peers = {owner: self._peers.get(owner) or _Peer(address) for owner, address in addresses.items()}
        self._was_member = self._membership.is_member
        self._pool.set_addresses(set(addresses.values()), now)
