"""Outgoing links by address, with reconnection backoff. Performs no I/O."""

import math
from collections.abc import Callable, Collection
from dataclasses import dataclass

from ridethrough.transport.messages import Message
from ridethrough.transport.node import Link, Network

MIN_BACKOFF = 0.02
MAX_BACKOFF = 1.0
STEEP_BACKOFF_FACTOR = 20  # so that the second attempt to reach a crashed process follows the repair
SPARE_LINK_INTERVAL = 0.02  # between the handshakes of links that nothing needs yet
# When a domain crashes, thousands of spare links close. Reconnecting them at once would take the failover's CPU time.
SPARE_BACKOFF = 2.0


@dataclass(slots=True)
class _Peer:
    link: Link | None = None
    opened_at: float = -math.inf
    backoff: float = MIN_BACKOFF
    is_spare: bool = False  # until `add_address` asks for it


class LinkPool:
    """Keeps one link to each address. `on_open(address, link)` sends whatever a new connection needs."""

    def __init__(self, network: Network, on_open: Callable[[str, Link], None]) -> None:
        self.min_backoff = MIN_BACKOFF
        self.backoff_factor = 2
        self._network = network
        self._on_open = on_open
        self._peers: dict[str, _Peer] = {}
        self._addresses: dict[Link, str] = {}
        self._reconnect_times: dict[str, float] = {}
        self._spare_addresses: Collection[str] = ()
        self._unopened_spares: list[str] = []
        self._next_spare_time = math.inf

    def get_address(self, link: Link) -> str | None:
        return self._addresses.get(link)

    def get_link(self, address: str) -> Link | None:
        peer = self._peers.get(address)
        return None if peer is None else peer.link

    def list_links(self) -> Collection[Link]:
        return self._addresses.keys()

    def add_address(self, address: str, now: float) -> None:
        if (peer := self._peers.get(address)) is None:
            self._peers[address] = _Peer()
            self._open_link(address, now)
        elif peer.is_spare:
            peer.is_spare = False
            if peer.link is None:
                self._reconnect_times.pop(address, None)
                self._open_link(address, now)

    def retain_addresses(self, addresses: Collection[str]) -> None:
        """Close every link that is neither to one of `addresses` nor a spare."""
        self._remove_addresses(
            [key for key in self._peers if key not in addresses and key not in self._spare_addresses]
        )

    def remove_disconnected(self, addresses: Collection[str] | None = None) -> None:
        """Forget those of `addresses`, by default all, that wait to reconnect, so `add_address` connects at once."""
        self._remove_addresses([key for key in self._reconnect_times if addresses is None or key in addresses])

    def set_spare_addresses(self, addresses: Collection[str], start_time: float) -> None:
        """Connect to `addresses` one by one, from `start_time` on."""
        self._spare_addresses, self._unopened_spares = addresses, sorted(set(addresses) - self._peers.keys())
        self._next_spare_time = start_time if self._unopened_spares else math.inf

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

    def broadcast(self, message: Message) -> None:
        for link in self._addresses:
            link.send(message)

    def handle_close(self, link: Link, now: float) -> str | None:
        """Schedule the reconnection and return the address, or None if `link` is not in this pool."""
        address = self._addresses.pop(link, None)
        if address is not None:
            peer = self._peers[address]
            peer.link = None
            backoff = MIN_BACKOFF if now - peer.opened_at > MAX_BACKOFF else self.backoff_factor * peer.backoff
            peer.backoff = max(min(backoff, MAX_BACKOFF), self.min_backoff)
            self._reconnect_times[address] = now + (SPARE_BACKOFF if peer.is_spare else peer.backoff)
        return address

    def advance(self, now: float) -> float:
        """Reopen the links whose backoff has elapsed and return the time of the next attempt."""
        if now >= self._next_spare_time:
            if (address := self._unopened_spares.pop()) not in self._peers:
                self._peers[address] = _Peer(is_spare=True)
                self._open_link(address, now)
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
            if link is not None:
                del self._addresses[link]
                link.close()

    def _open_link(self, address: str, now: float) -> None:
        peer = self._peers[address]
        peer.link, peer.opened_at = self._network.connect(address), now
        self._addresses[peer.link] = address
        self._on_open(address, peer.link)
