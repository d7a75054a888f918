"""Subscribes at each worker to all outputs that it publishes or may take over. Performs no I/O."""

import itertools
import math
from collections.abc import Callable, Mapping, Set

from ridethrough.client.follower import EpochFollower
from ridethrough.transport.delivery.endpoint import Endpoint
from ridethrough.transport.messages import Message, Subscribe
from ridethrough.transport.node import Instant, Link, Network

RENEWAL_INTERVAL = 3.0  # seconds; a worker drops a subscription that has had no direct link for 10 s


class OutputLinks:
    def __init__(
        self,
        pipeline: str,
        follower: EpochFollower,
        network: Network,
        deliver: Callable[[Link, Message, Instant], None],
    ) -> None:
        self.endpoint = Endpoint(network, deliver, on_open=self._handle_open)
        self.endpoint.shorten_first_timeouts()  # copies of a subscription cost little, and a late one costs a window
        self._pipeline = pipeline
        self._follower = follower
        self._sequences = itertools.count(1)
        self._outputs: dict[str, list[str]] = {}  # by address, sorted
        self._unsent: dict[str, Set[str]] = {}  # the addresses that need a subscription, with its renewed outputs
        self._renewal_time = -math.inf

    def set_addresses(
        self, publishers: Mapping[str, Set[str]], spares: Mapping[str, Set[str]], renewed_outputs: Set[str], now: float
    ) -> None:
        """Subscribe at exactly these workers. Both mappings have every subscribed output as a key.

        The workers send the open windows of `renewed_outputs` again, as they do for an output that is new to them.
        """
        previous, self._outputs = self._outputs, {}
        for output in sorted(publishers):
            for address in sorted(publishers[output] | spares[output]):
                self._outputs.setdefault(address, []).append(output)
        for address, outputs in self._outputs.items():
            if (renewed := renewed_outputs & set(outputs)) or outputs != previous.get(address):
                self._unsent[address] = renewed | self._unsent.get(address, set())
        for address in previous.keys() - self._outputs.keys():
            self.endpoint.cancel_frames(address)
            self._unsent.pop(address, None)
            if link := self.endpoint.get_direct_link(address):  # which stays open if that worker is a forwarder
                link.send(Subscribe(next(self._sequences), self._pipeline, ()))
        self.endpoint.set_destinations(set().union(*publishers.values()), set().union(*spares.values()), now)

    def advance(self, now: float) -> float:
        if now >= self._renewal_time:
            self._renewal_time = now + RENEWAL_INTERVAL
            self._unsent = {address: self._unsent.get(address, set()) for address in self._outputs}
        unsent, self._unsent = self._unsent, {}
        for address, renewed in sorted(unsent.items()):
            message = Subscribe(
                next(self._sequences), self._pipeline, tuple(self._outputs[address]), tuple(sorted(renewed))
            )
            self.endpoint.send(address, message, now, math.inf, key=Subscribe)
        next_time = min(self.endpoint.advance(now), self._renewal_time)
        return now if self._unsent else next_time

    def _handle_open(self, address: str, link: Link) -> None:
        """The worker may have restarted, or dropped the subscription."""
        if address in self._outputs:
            self._follower.send_watch(address, link)
            self._unsent[address] = set(self._outputs[address])
