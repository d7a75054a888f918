"""A node's data links: those that it opens to workers, and on a worker those that other nodes have attached."""

from collections.abc import Callable

from ridethrough.transport.delivery.peer import Destination
from ridethrough.transport.messages import Attach
from ridethrough.transport.node import Link, Network
from ridethrough.transport.pool import STEEP_BACKOFF_FACTOR, LinkPool


class DataLinks:
    def __init__(self, network: Network, on_open: Callable[[str, Link], None]) -> None:
        self.pool = LinkPool(network, self._handle_open)
        self.pool.backoff_factor = STEEP_BACKOFF_FACTOR
        self._incarnation = network.keychain.incarnation
        self._on_open = on_open
        self._attached_links: dict[int, Link] = {}  # the latest of each incarnation
        self._incarnations: dict[Link, int] = {}

    def attach_link(self, link: Link, incarnation: int) -> None:
        self._attached_links[incarnation], self._incarnations[link] = link, incarnation

    def get_link(self, destination: Destination) -> Link | None:
        return (
            self._attached_links.get(destination) if isinstance(destination, int) else self.pool.get_link(destination)
        )

    def get_remote_end(self, link: Link) -> Destination | None:
        return self._incarnations.get(link) or self.pool.get_address(link)

    def handle_close(self, link: Link, now: float) -> Destination | None:
        """Return the remote end, if `link` was its current data link."""
        incarnation = self._incarnations.pop(link, None)
        if incarnation is not None and self._attached_links.get(incarnation) is link:
            del self._attached_links[incarnation]
            return incarnation
        return self.pool.handle_close(link, now)

    def _handle_open(self, address: str, link: Link) -> None:
        link.send(Attach(self._incarnation))
        self._on_open(address, link)
