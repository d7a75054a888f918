"""Accepts connections for the frame protocol and for HTTP, and bounds those that have not authenticated."""

import asyncio
import contextlib
import logging
import resource
import socket
import ssl
from collections.abc import Callable

from ridethrough.model.config import split_address
from ridethrough.model.errors import RidethroughError
from ridethrough.transport.tls_transport import TlsTransport

logger = logging.getLogger(__name__)

# Every worker connects at once to a placer that starts. If the handshakes in its queue timed out and were retried,
# it would complete none of them. Keepalive detects an unreachable peer meanwhile. See journal/separate-machines.md.
HANDSHAKE_TIMEOUT = 60.0
AUTHENTICATION_TIMEOUT = 10.0  # after the handshake, or after the last request that needs no token
MAX_UNAUTHENTICATED_COUNT = 2048  # and at most a quarter of the limit on open files
# The event loop's own server accepts one connection per iteration, which starves new links while the node is busy.
ACCEPT_BATCH_SIZE = 16
ACCEPT_RETRY_DELAY = 0.1
LISTEN_BACKLOG = 65_535

_Peer = tuple[str, int]  # host and port


class Listener:
    """Past the limit, it closes the oldest unauthenticated connection of the host that has the most."""

    def __init__(
        self,
        address: str,
        context: ssl.SSLContext | None,
        create_protocol: Callable[[], asyncio.BaseProtocol],
        configure_socket: Callable[[socket.socket], None] | None = None,
    ) -> None:
        host, port = split_address(address)
        try:
            family = socket.AF_INET6 if ":" in host else socket.AF_INET
            self._socket = socket.create_server((host, port), family=family, backlog=LISTEN_BACKLOG)
        except OSError as error:
            raise RidethroughError(f"cannot listen on {address}: {error.strerror}") from None
        self._socket.setblocking(False)
        self.port: int = self._socket.getsockname()[1]
        self.context = context  # of the next connections
        self._create_protocol = create_protocol
        self._configure_socket = configure_socket
        self._loop = asyncio.get_running_loop()
        self._handshakes: set[asyncio.Task[None]] = set()
        self._unauthenticated: dict[str, dict[int, socket.socket]] = {}  # by host and port, oldest first
        self._timers: dict[_Peer, asyncio.TimerHandle] = {}  # one for each of them
        self._watch_socket()

    def close(self) -> None:
        """Stop accepting. Established connections stay open."""
        if self._socket.fileno() >= 0:
            self._loop.remove_reader(self._socket.fileno())
            self._socket.close()
        for task in self._handshakes:
            task.cancel()
        for peer in list(self._timers):
            self._remove_peer(peer)

    def record_authentication(self, transport: asyncio.BaseTransport | None) -> None:
        self._remove_peer(_get_peer(transport))

    def renew_timeout(self, transport: asyncio.BaseTransport | None) -> None:
        if (peer := _get_peer(transport)) in self._timers:
            self._timers[peer].cancel()
            self._timers[peer] = self._loop.call_later(AUTHENTICATION_TIMEOUT, self._disconnect_peer, peer)

    def _watch_socket(self) -> None:
        if self._socket.fileno() >= 0:
            self._loop.add_reader(self._socket.fileno(), self._accept_connections)

    def _accept_connections(self) -> None:
        try:
            for _ in range(ACCEPT_BATCH_SIZE):
                connection, address = self._socket.accept()
                self._add_peer(address[:2], connection)
                task = self._loop.create_task(self._start_protocol(connection))
                self._handshakes.add(task)
                task.add_done_callback(self._handshakes.discard)
        except (BlockingIOError, ConnectionError):
            pass
        except OSError as error:
            logger.warning("cannot accept a connection: %s", error)
            self._loop.remove_reader(self._socket.fileno())
            self._loop.call_later(ACCEPT_RETRY_DELAY, self._watch_socket)

    async def _start_protocol(self, connection: socket.socket) -> None:
        with contextlib.suppress(OSError):  # the connecting end reports a failed handshake
            if self._configure_socket is not None:
                self._configure_socket(connection)
            transport, protocol = await self._loop.connect_accepted_socket(
                self._create_protocol, connection, ssl=self.context
            )
            if isinstance(protocol, TlsTransport):
                await protocol.wait_for_handshake()
            self.renew_timeout(transport)

    def _add_peer(self, peer: _Peer, connection: socket.socket) -> None:
        self._remove_peer(peer)  # a closed connection may have had the same port
        if len(self._timers) >= min(MAX_UNAUTHENTICATED_COUNT, resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 4):
            host, connections = max(self._unauthenticated.items(), key=lambda item: len(item[1]))
            self._disconnect_peer((host, next(iter(connections))))
        self._unauthenticated.setdefault(peer[0], {})[peer[1]] = connection
        self._timers[peer] = self._loop.call_later(HANDSHAKE_TIMEOUT, self._disconnect_peer, peer)

    def _remove_peer(self, peer: _Peer) -> None:
        if (timer := self._timers.pop(peer, None)) is not None:
            timer.cancel()
            del self._unauthenticated[peer[0]][peer[1]]
            if not self._unauthenticated[peer[0]]:
                del self._unauthenticated[peer[0]]

    def _disconnect_peer(self, peer: _Peer) -> None:
        with contextlib.suppress(OSError):  # it is already closed
            self._unauthenticated[peer[0]][peer[1]].shutdown(socket.SHUT_RDWR)  # its transport then closes it
        self._remove_peer(peer)


def _get_peer(transport: asyncio.BaseTransport | None) -> _Peer:
    host, port, *_ = (transport.get_extra_info("peername") if transport else None) or ("", 0)
    return host, port


def get_peer_host(transport: asyncio.BaseTransport | None) -> str:
    return _get_peer(transport)[0]
