"""Runs a client core on the caller's event loop."""

import asyncio
import contextlib
import math
import random
from collections.abc import Callable, Iterator

from ridethrough.client.follower import EpochFollower
from ridethrough.model.errors import RidethroughError
from ridethrough.transport.messages import Message
from ridethrough.transport.node import Instant, Link, Node
from ridethrough.transport.tcp import TcpNetwork

CONNECT_TIMEOUT = 10.0
# The first epoch to arrive may predate a deployment that another placer has just acknowledged.
ERROR_GRACE_PERIOD = 0.5


class ClientDriver:
    """Wraps a `Node` so that coroutines can wait for a condition on its state."""

    def __init__(self, network: TcpNetwork, node: Node, follower: EpochFollower) -> None:
        self.advance_time = -math.inf  # monotonic, of the last call of `advance`
        self.is_stopped = False
        self._network = network
        self._node = node
        self._follower = follower
        self._advanced = asyncio.Event()
        self._waiting_events: set[asyncio.Event] = set()
        follower.relay_position = random.SystemRandom().random()  # spreads the clients over the relays
        network.failure.add_done_callback(lambda _: self._notify_waiters())

    def handle_message(self, link: Link, message: Message, now: Instant) -> None:
        self._node.handle_message(link, message, now)

    def handle_close(self, link: Link, now: Instant) -> None:
        self._node.handle_close(link, now)

    def advance(self, now: Instant) -> float:
        self.advance_time = now.monotonic
        self._advanced.set()
        if self._follower.error is not None:
            self._notify_waiters()
        return self._node.advance(now)

    @contextlib.contextmanager
    def run_node(self) -> Iterator["ClientDriver"]:
        self._network.start(self)
        try:
            yield self
        finally:
            self.stop_node()

    def stop_node(self) -> None:
        """Close the connections. Every pending and later call raises `RidethroughError`."""
        self.is_stopped = True
        self._network.stop()
        self._notify_waiters()

    @property
    def has_error(self) -> bool:
        return self._follower.error is not None or self._network.failure.done()

    def check_errors(self) -> None:
        if self.is_stopped:
            raise RidethroughError("the client or producer is closed; use it inside its `async with` block")
        if self._network.failure.done():
            self._network.failure.result()
        if self._follower.error is not None:
            raise self._follower.error.with_traceback(None)

    async def wait_until(self, condition: Callable[[], object], changed: asyncio.Event | None = None) -> None:
        """Test `condition` whenever `changed` is set, or by default after each call of `advance`."""
        event = changed or self._advanced
        self._waiting_events.add(event)
        try:
            while not condition():
                event.clear()
                if self.is_stopped:
                    self.check_errors()
                if self.has_error:
                    await asyncio.sleep(ERROR_GRACE_PERIOD)
                    self.check_errors()
                else:
                    await event.wait()
        finally:
            self._waiting_events.discard(event)

    def _notify_waiters(self) -> None:
        for event in (self._advanced, *self._waiting_events):
            event.set()

    async def wait_until_connected(self, condition: Callable[[], object]) -> None:
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT):
                await self.wait_until(condition)
        except TimeoutError:
            if self._follower.view is not None:
                raise RidethroughError(
                    f"epoch {self._follower.feed.number} may be obsolete: neither a majority of the placers nor a "
                    f"relay confirmed it within {CONNECT_TIMEOUT:g} s"
                ) from None
            addresses = ", ".join(placer.address for placer in self._network.config.placers)
            raise RidethroughError(f"no placer answered within {CONNECT_TIMEOUT:g} s (tried {addresses})") from None
