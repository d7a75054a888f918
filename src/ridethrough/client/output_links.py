"""A subscriber's links: one to each worker, for all outputs that it publishes or may take over. Performs no I/O.

A worker of an earlier release ignores `Subscribe.extra_outputs`. Once its `Pong` shows that, it gets a dedicated link
for each of those outputs.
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
        self._shared_links = LinkPool(network, self._open_shared_link)
        self._dedicated_links: dict[str, LinkPool] = {}  # by output
        self._single_output_addresses: set[str] = set()
        self._spare_addresses: set[str] = set()
        self._outputs: dict[str, list[str]] = {}  # by address, sorted

    def set_addresses(
        self, publishers: Mapping[str, Set[str]], spares: Mapping[str, Set[str]], renewed_outputs: Set[str], now: float
    ) -> None:
        """Keep links to exactly these workers. Both mappings have every subscribed output as a key.

        The workers send the open windows of `renewed_outputs` again, as they do for an output that is new on a link.
        """
        previous, self._outputs = self._outputs, {}
        for output in sorted(publishers):
            for address in sorted(publishers[output] | spares[output]):
                self._outputs.setdefault(address, []).append(output)
        for address, outputs in self._outputs.items():
            unchanged_outputs = set(previous.get(address, ())).difference(renewed_outputs)
            if outputs != previous.get(address) or len(unchanged_outputs) < len(outputs):
                self._send_subscription(address, unchanged_outputs)
        spare_addresses = set(chain(*spares.values()))
        if spare_addresses != self._spare_addresses:  # the call postpones the spares that are not yet open
            self._spare_addresses = spare_addresses
            self._shared_links.set_spare_addresses(spare_addresses, now)
        self._shared_links.set_addresses(set(chain(*publishers.values())), now)
        self._single_output_addresses.intersection_update(self._outputs)
        self._update_dedicated_links(now)
        for output in sorted(self._dedicated_links.keys() & renewed_outputs):
            self._dedicated_links[output].broadcast(Subscribe(self._pipeline, output))

    def record_pong(self, link: Link, pong: Pong, now: float) -> None:
        address = self._shared_links.get_address(link)
        if address is not None and pong.accepts_extra_outputs == (address in self._single_output_addresses):
            self._single_output_addresses ^= {address}
            self._update_dedicated_links(now)

    def handle_close(self, link: Link, now: float) -> None:
        for pool in self._list_pools():
            pool.handle_close(link, now)

    def advance(self, now: float) -> float:
        return min(pool.advance(now) for pool in self._list_pools())

    def _list_pools(self) -> list[LinkPool]:
        return [self._shared_links, *self._dedicated_links.values()]

    def _open_shared_link(self, address: str, link: Link) -> None:
        self._follower.send_watch(address, link)
        self._send_subscription(address, set())

    def _open_dedicated_link(self, output: str, address: str, link: Link) -> None:
        link.send(Subscribe(self._pipeline, output))

    def _send_subscription(self, address: str, unchanged_outputs: Set[str]) -> None:
        """Do nothing if `address` has no link at present."""
        outputs = tuple(self._outputs[address])
        renewed_outputs = tuple(output for output in outputs if output not in unchanged_outputs)
        self._shared_links.send(address, Subscribe(self._pipeline, outputs[0], outputs[1:], renewed_outputs))
        if len(outputs) > 1:
            self._shared_links.send(address, Ping())

    def _update_dedicated_links(self, now: float) -> None:
        addresses: dict[str, set[str]] = {}
        for address in sorted(self._single_output_addresses):
            for output in self._outputs[address][1:]:
                addresses.setdefault(output, set()).add(address)
        previous, self._dedicated_links = self._dedicated_links, {}
        for output in addresses:
            pool = previous.pop(output, None) or LinkPool(self._network, partial(self._open_dedicated_link, output))
            pool.set_addresses(addresses[output], now)
            self._dedicated_links[output] = pool
        for pool in previous.values():
            pool.retain_addresses(())
