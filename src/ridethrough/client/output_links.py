"""A subscriber's links: one to each worker, for all outputs of the pipeline. Performs no I/O.

A worker of an earlier release ignores `Subscribe.extra_outputs`. Once its `Pong` shows that, it gets a dedicated link
for each of those outputs that it may publish.
"""

from collections.abc import Mapping, Set
from functools import partial
from itertools import chain

from ridethrough.client.follower import EpochFollower
from ridethrough.transport.messages import Ping, Pong, Subscribe
from ridethrough.transport.node import Link, Network
from ridethrough.transport.pool import LinkPool


class OutputLinks:
    def __init__(self, pipeline: str, follower: EpochFollower, network: Network) -> None:
        self._pipeline = pipeline
        self._follower = follower
        self._network = network
        self._shared_links = LinkPool(network, self._handle_open)
        self._dedicated_links: dict[str, LinkPool] = {}  # by output
        self._single_output_addresses: set[str] = set()
        self._spare_addresses: set[str] = set()
        self._addresses: dict[str, Set[str]] = {}  # by output, spares included

    def set_addresses(
        self, publishers: Mapping[str, Set[str]], spares: Mapping[str, Set[str]], renewed_outputs: Set[str], now: float
    ) -> None:
        """Keep links to exactly these workers. Both mappings have every subscribed output as a key.

        The workers send the open windows of `renewed_outputs` again, as they do for every output on a new link.
        """
        is_changed = bool(renewed_outputs) or publishers.keys() != self._addresses.keys()
        stale_links = set(self._shared_links.list_links() if is_changed else ())
        self._addresses = {output: publishers[output] | spares[output] for output in sorted(publishers)}
        publisher_addresses, spare_addresses = set(chain(*publishers.values())), set(chain(*spares.values()))
        if spare_addresses != self._spare_addresses:  # the call postpones the spares that are not yet open
            self._spare_addresses = spare_addresses
            self._shared_links.set_spare_addresses(spare_addresses, now)
        self._shared_links.set_addresses(publisher_addresses, now)
        self._single_output_addresses &= publisher_addresses | spare_addresses
        self._update_dedicated_links(now)
        for link in self._shared_links.list_links():
            if link in stale_links:
                self._subscribe_outputs(link, tuple(sorted(renewed_outputs)))
        for output, pool in self._dedicated_links.items():
            if output in renewed_outputs:
                pool.broadcast(Subscribe(self._pipeline, output))

    def record_pong(self, link: Link, pong: Pong, now: float) -> None:
        if (address := self._shared_links.get_address(link)) is not None:
            if pong.accepts_extra_outputs:
                self._single_output_addresses.discard(address)
            else:
                self._single_output_addresses.add(address)
            self._update_dedicated_links(now)

    def handle_close(self, link: Link, now: float) -> None:
        for pool in self._list_pools():
            pool.handle_close(link, now)

    def advance(self, now: float) -> float:
        return min(pool.advance(now) for pool in self._list_pools())

    def _list_pools(self) -> list[LinkPool]:
        return [self._shared_links, *self._dedicated_links.values()]

    def _handle_open(self, address: str, link: Link) -> None:
        self._follower.send_watch(address, link)
        self._subscribe_outputs(link)

    def _subscribe_outputs(self, link: Link, renewed_outputs: tuple[str, ...] | None = None) -> None:
        output, *extra_outputs = self._addresses
        link.send(Subscribe(self._pipeline, output, tuple(extra_outputs), renewed_outputs))
        if extra_outputs:
            link.send(Ping())

    def _subscribe_output(self, output: str, address: str, link: Link) -> None:
        link.send(Subscribe(self._pipeline, output))

    def _update_dedicated_links(self, now: float) -> None:
        previous, self._dedicated_links = self._dedicated_links, {}
        for output in list(self._addresses)[1:] if self._single_output_addresses else ():
            pool = previous.pop(output, None) or LinkPool(self._network, partial(self._subscribe_output, output))
            pool.set_addresses(self._addresses[output] & self._single_output_addresses, now)
            self._dedicated_links[output] = pool
        for pool in previous.values():
            pool.retain_addresses(())
