"""Outgoing links by address, with reconnection backoff and detection of silent peers. Performs no I/O."""

import math
from collections.abc import Callable, Collection
from dataclasses import dataclass

from ridethrough.transport.messages import ACTIVATION_PERIOD, Message, Ping
from ridethrough.transport.node import Link, Network

MIN_BACKOFF = 0.02
MAX_BACKOFF = 1.0
UNCONFIRMED_BACKOFF_FACTOR = 16  # a peer that refuses a reconnection has crashed, and the next epoch replaces it
SPARE_LINK_INTERVAL = 0.02  # between the handshakes of links that nothing needs yet
PING_INTERVAL = 1.5
PING_TIMEOUT = 1.5


@dataclass(slots=True)
class _Peer:
    link: Link | None = None
    opened_at: float = -math.inf
    backoff: float = MIN_BACKOFF
    next_ping_at: float = -math.inf
    is_unconfirmed: bool = False


class LinkPool:
    """Keeps one link to each address. `on_open(address, link)` sends whatever a new connection needs.

    With `confirms_reconnections`, it is called for a reconnection only once the peer has answered a ping, because a
    replay to a crashed peer would take CPU time from the failover.
    """

    def __init__(
        self, network: Network, on_open: Callable[[str, Link], None], confirms_reconnections: bool = False
    ) -> None:
        self.min_backoff = MIN_BACKOFF
        self._confirms_reconnections = confirms_reconnections
        self._network = network
        self._on_open = on_open
        self._peers: dict[str, _Peer] = {}
        self._addresses: dict[Link, str] = {}
        self._reconnect_times: dict[str, float] = {}
        self._ping_deadlines: dict[str, float] = {}
        self._spare_addresses: Collection[str] = ()
        self._unopened_spares: list[str] = []
        self._next_spare_time = math.inf

    def get_address(self, link: Link) -> str | None:
        return self._addresses.get(link)

    def list_links(self) -> Collection[Link]:
        return self._addresses.keys()

    def add_address(self, address: str, now: float) -> None:
        if address not in self._peers:
            self._peers[address] = _Peer()
            self._open_link(address, now)

    def retain_addresses(self, addresses: Collection[str]) -> None:
        """Close every link that is neither to one of `addresses` nor a spare."""
        self._remove_addresses(
            [key for key in self._peers if key not in addresses and key not in self._spare_addresses]
        )

    def remove_disconnected(self) -> None:
        """Forget the addresses that are waiting to reconnect, so that `add_address` connects at once."""
        self._remove_addresses(list(self._reconnect_times))

    def set_spare_addresses(self, addresses: Collection[str], now: float) -> None:
        """Connect to `addresses` one by one, starting after the activation period."""
        self._spare_addresses, self._unopened_spares = addresses, sorted(set(addresses) - self._peers.keys())
        self._next_spare_time = now + ACTIVATION_PERIOD if self._unopened_spares else math.inf

    def set_addresses(self, addresses: Collection[str], now: float) -> None:
        self.retain_addresses(addresses)
        for address in sorted(addresses):
            self.add_address(address, now)

    def send(self, address: str, message: Message) -> bool:
        """Send `message`, or return False if `address` has no link at present."""
        peer = self._peers.get(address)
        if peer is None or peer.link is None:
            return False
        peer.link.send(message)
        return True

    def send_monitored(self, address: str, message: Message, now: float) -> bool:
        """Like `send`, and periodically adds a ping to the same write for `collect_silent_addresses`."""
        peer = self._peers.get(address)
        if peer is not None and now >= peer.next_ping_at:
            peer.next_ping_at = now + PING_INTERVAL
            self._ping_deadlines.setdefault(address, now + PING_TIMEOUT)
            self.send(address, Ping())
        return self.send(address, message)

    def broadcast(self, message: Message) -> None:
        for link in self._addresses:
            link.send(message)

    def record_pong(self, link: Link) -> None:
        if (address := self._addresses.get(link)) is not None:
            self._ping_deadlines.pop(address, None)
            if self._peers[address].is_unconfirmed:
                self._peers[address].is_unconfirmed, self._peers[address].backoff = False, MIN_BACKOFF
                self._on_open(address, link)

    def collect_silent_addresses(self, now: float) -> list[str]:
        """Return the addresses whose ping timed out since the last call."""
        expired = {address: deadline for address, deadline in self._ping_deadlines.items() if now >= deadline}
        for address in expired:
            del self._ping_deadlines[address]
        # A deadline that is noticed late means that this process was stalled, so it says nothing about the peer.
        return [address for address, deadline in expired.items() if now - deadline < PING_TIMEOUT / 4]

    def handle_close(self, link: Link, now: float) -> str | None:
        """Schedule the reconnection and return the address, or None if `link` is not in this pool."""
        address = self._addresses.pop(link, None)
        if address is not None:
            peer = self._peers[address]
            peer.link = None
            increased = peer.backoff * (UNCONFIRMED_BACKOFF_FACTOR if peer.is_unconfirmed else 2)
            peer.backoff = MIN_BACKOFF if now - peer.opened_at > MAX_BACKOFF else min(increased, MAX_BACKOFF)
            peer.backoff = max(peer.backoff, self.min_backoff)
            self._reconnect_times[address] = now + peer.backoff
        return address

    def advance(self, now: float) -> float:
        """Reopen the links whose backoff has elapsed and return the time of the next attempt."""
        if now >= self._next_spare_time:
            self.add_address(self._unopened_spares.pop(), now)
            self._next_spare_time = now + SPARE_LINK_INTERVAL if self._unopened_spares else math.inf
        if not self._reconnect_times:
            return self._next_spare_time
        for address in [address for address, time in self._reconnect_times.items() if now >= time]:
            del self._reconnect_times[address]
            self._open_link(address, now)
        return min([self._next_spare_time, *self._reconnect_times.values()])

    def _remove_addresses(self, addresses: list[str]) -> None:
        for address in addresses:
            link = self._peers.pop(address).link
            self._reconnect_times.pop(address, None)
            self._ping_deadlines.pop(address, None)
            if link is not None:
                del self._addresses[link]
                link.close()

    def _open_link(self, address: str, now: float) -> None:
        peer = self._peers[address]
        peer.is_unconfirmed = self._confirms_reconnections and peer.opened_at > -math.inf
        peer.link, peer.opened_at = self._network.connect(address), now
        self._addresses[peer.link] = address
        if peer.is_unconfirmed or address in self._ping_deadlines:
            peer.link.send(Ping())
        if not peer.is_unconfirmed:
            self._on_open(address, peer.link)
