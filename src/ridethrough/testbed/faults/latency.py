"""Adds a round trip between clusters to a testbed on one machine, whose kernel may be unable to delay packets.

A sender holds its bytes for the one-way time, so a crash or a pause also affects those that a network would have in
transit. Nothing is lost or reordered, and TCP's own acknowledgements are not delayed.
"""

import asyncio
import socket
import time
from collections import deque
from collections.abc import Callable, Container
from functools import partial
from typing import Any, cast

from ridethrough.testbed.faults.link import PartitionableLink
from ridethrough.transport.tcp import TcpLink

_TIMER_RESOLUTION = 0.001


class DelayQueue:
    """Runs callbacks in order, each `seconds` after it was added. Those that are due together share a wake-up."""

    def __init__(self, seconds: float) -> None:
        self.seconds = seconds
        self._entries: deque[tuple[float, Callable[[], None]]] = deque()

    def add_callback(self, callback: Callable[[], None]) -> None:
        if not self.seconds:
            callback()
            return
        if not self._entries:
            asyncio.get_running_loop().call_later(self.seconds, self._run_callbacks)
        self._entries.append((time.monotonic() + self.seconds, callback))

    def _run_callbacks(self) -> None:
        while self._entries and (delay := self._entries[0][0] - time.monotonic()) < _TIMER_RESOLUTION / 2:
            self._entries[0][1]()
            self._entries.popleft()
        if self._entries:
            asyncio.get_running_loop().call_later(max(delay, _TIMER_RESOLUTION), self._run_callbacks)


def write_if_open(writer: asyncio.WriteTransport | asyncio.StreamWriter, data: bytes) -> None:
    if not writer.is_closing():
        writer.write(data)


class _DelayedTransport:
    def __init__(self, transport: asyncio.Transport, schedule: Callable[[Callable[[], None]], None]) -> None:
        self._transport, self._schedule, self._is_closing = transport, schedule, False

    def __getattr__(self, name: str) -> Any:
        return getattr(self._transport, name)

    def write(self, data: bytes) -> None:
        self._schedule(partial(write_if_open, self._transport, data))

    def close(self) -> None:
        self._is_closing = True
        self._schedule(self._transport.close)

    def is_closing(self) -> bool:
        return self._is_closing or self._transport.is_closing()


def create_delayed_link_type(base: type[TcpLink], round_trip: float, local_ids: Container[int]) -> type[TcpLink]:
    """`base` is from `create_link_type`. Links to the nodes `local_ids` have no delay."""
    assert issubclass(base, PartitionableLink)
    queue = DelayQueue(round_trip / 2)

    class DelayedLink(base):  # type: ignore[valid-type,misc]
        async def connect_socket(self, host: str, port: int) -> socket.socket:
            if self.peer_id not in local_ids:  # the handshakes of TCP and of TLS 1.3
                await asyncio.sleep(round_trip * (1 if self.network.client_context is None else 2))
            return cast(socket.socket, await super().connect_socket(host, port))

        def connection_made(self, transport: asyncio.Transport) -> None:
            super().connection_made(_DelayedTransport(transport, self._schedule_output))

        def _schedule_output(self, callback: Callable[[], None]) -> None:
            if self.peer_id in local_ids:
                callback()
            else:
                queue.add_callback(callback)

    return DelayedLink
