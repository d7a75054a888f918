"""Drives a `Node` with asyncio: authenticated TCP or TLS links, the system clock and one timer."""

import asyncio
import contextlib
import logging
import math
import os
import socket
import ssl
import sys
import time
from collections.abc import Coroutine
from typing import Any, cast

from ridethrough.model.config import ClientConfig, Role, ServerConfig, split_address
from ridethrough.model.errors import InvalidInputError, RidethroughError
from ridethrough.transport import framing
from ridethrough.transport.compression import DeltaCodec
from ridethrough.transport.messages import PROTOCOL_VERSION, Compressed, Hello, Message, Ping, Pong, Refusal
from ridethrough.transport.node import CONNECT_TIMEOUT, Instant, Node, ProtocolError
from ridethrough.transport.tls import check_encryption, create_client_context, create_server_context

logger = logging.getLogger(__name__)

# Every worker connects at once to a placer that starts. If the handshakes in its queue timed out and were retried,
# it would complete none of them. Keepalive detects an unreachable peer meanwhile. See journal/separate-machines.md.
HANDSHAKE_TIMEOUT = 60.0
HELLO_TIMEOUT = 10.0
# The event loop's own server accepts one connection per iteration, which starves new links while the node is busy.
ACCEPT_BATCH_SIZE = 16
ACCEPT_RETRY_DELAY = 0.1
LISTEN_BACKLOG = 65_535
RESERVED_DESCRIPTOR_COUNT = 4096
# A write costs little beside this many bytes, and their receiver can start before the next message is encoded.
EARLY_FLUSH_BYTES = 4096
MAX_QUEUED_BYTES = 2 * framing.MAX_FRAME_BYTES
# Freeing a TLS connection's state takes as long as handling its loss, so it waits until a failover is over.
RELEASE_DELAY = 1.0
RELEASE_SPACING = 0.0003
MAX_RELEASE_DELAY = 3.0
# TCP's retransmission backoff stalls a connection for seconds after a partition heals; reconnecting is faster.
UNACKNOWLEDGED_TIMEOUT_MS = 3000
KEEPALIVE_IDLE_S = 3
ACCEPTED_KEEPALIVE_IDLE_S = 30  # only the connecting end has to notice a lost link quickly, because it reconnects


def read_clock() -> Instant:
    return Instant(time.monotonic(), time.time())


def _configure_socket(connection: socket.socket, keepalive_idle_s: int) -> None:
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    if sys.platform == "linux":
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, keepalive_idle_s)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, UNACKNOWLEDGED_TIMEOUT_MS)


def _reserve_descriptors() -> None:
    """Grow the descriptor table now. Linux blocks a process with threads for 15 ms or more whenever it doubles."""
    if sys.platform == "linux":
        import fcntl

        with socket.socket() as placeholder, contextlib.suppress(OSError):
            last_descriptor = min(RESERVED_DESCRIPTOR_COUNT, os.sysconf("SC_OPEN_MAX")) - 1
            os.close(fcntl.fcntl(placeholder, fcntl.F_DUPFD_CLOEXEC, last_descriptor))


async def _connect_address(loop: asyncio.AbstractEventLoop, connection: socket.socket, address: Any) -> None:
    """Like `loop.sock_connect`, which under uvloop resolves even a numeric address again, in a thread pool."""
    connection.setblocking(False)
    with contextlib.suppress(BlockingIOError):
        connection.connect(address)
    writable = asyncio.Event()
    loop.add_writer(connection.fileno(), writable.set)
    try:
        await writable.wait()
    finally:
        loop.remove_writer(connection.fileno())
    if error := connection.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
        raise OSError(error, os.strerror(error))


class TcpLink(asyncio.Protocol):
    """One connection. `address` is None for an accepted one. Small messages of one loop iteration share a write."""

    def __init__(self, network: "TcpNetwork", address: str | None) -> None:
        self.network = network
        self.address = address
        self.transport: asyncio.Transport | None = None
        self.is_closed = False
        self.unanswered_ping_count = 0
        self._output = bytearray()
        self._codec = DeltaCodec()  # only the connecting end compresses
        self._is_compressing = False
        self._hello_timer: asyncio.TimerHandle | None = None
        if address is None:
            self._reader = framing.FrameReader(framing.HELLO_DECODER, framing.MAX_HELLO_BYTES)
        else:
            self._reader = framing.FrameReader(framing.SERVER_DECODER, framing.MAX_FRAME_BYTES)
            self.send(Hello(PROTOCOL_VERSION, network.config.token, network.role))

    def send(self, message: Message) -> None:
        if not self.is_closed:
            self.unanswered_ping_count += type(message) is Ping
            encoded = self._codec.compress_message(message) if self._is_compressing else message
            framing.append_frame(self._output, encoded)
            self.network.schedule_flush(self)
            if len(self._output) >= EARLY_FLUSH_BYTES and self.transport is not None:
                # The peer has had no time to read this iteration's output, so that must stay below MAX_QUEUED_BYTES.
                queued_bytes = self.transport.get_write_buffer_size() + len(self._output)
                if queued_bytes <= framing.MAX_FRAME_BYTES:
                    self.flush()

    def close(self) -> None:
        self.is_closed = True
        self.network.schedule_flush(self)

    @property
    def has_queued_output(self) -> bool:
        return bool(self._output or (self.transport and self.transport.get_write_buffer_size()))

    def flush(self) -> None:
        transport = self.transport
        if transport is None or transport.is_closing():
            return
        if transport.get_write_buffer_size() > MAX_QUEUED_BYTES:
            logger.warning("closed a link whose peer does not read", extra={"address": self.address})
            transport.abort()
            return
        if self._output:
            output, self._output = self._output, bytearray()
            transport.write(output)
        if self.is_closed:
            transport.close()

    async def connect_socket(self, host: str, port: int) -> socket.socket:
        """Return a TCP connection to the first address of `host` that accepts one."""
        loop, last_error = self.network.loop, OSError(f"{host} has no address")
        for family, kind, protocol, _, address in await loop.getaddrinfo(host, port, type=socket.SOCK_STREAM):
            with contextlib.ExitStack() as cleanup:
                try:
                    connection = cleanup.enter_context(socket.socket(family, kind, protocol))
                    await _connect_address(loop, connection, address)
                except OSError as error:
                    last_error = error
                    continue
                cleanup.pop_all()
                return connection
        raise last_error

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.network.links.add(self)
        if self.address is None:
            self._hello_timer = self.network.loop.call_later(HELLO_TIMEOUT, self.close)
        self.flush()

    def data_received(self, data: bytes) -> None:
        now = read_clock()
        try:
            for message in self._reader.read_messages(data):
                if self.is_closed:
                    break
                if type(message) is Hello:
                    self._authenticate(message)
                    continue
                if type(message) is Refusal:
                    logger.warning("%s refused the link: %s", self.address, message.reason)
                elif type(message) is Pong:
                    self.unanswered_ping_count -= 1
                    # On loopback, bytes cost less than compression.
                    self._is_compressing = message.accepts_compression and self.network.is_remote
                elif type(message) is Compressed:
                    message = self._reader.decode_message(self._codec.expand_message(message))
                self.network.node.handle_message(self, message, now)
        except ProtocolError as error:
            logger.warning("refused a link", extra={"reason": str(error)})
            self.send(Refusal(str(error)))
            self._report_close()
        except Exception:
            logger.exception("closed a link whose message could not be handled")
            self._report_close()
        self.network.schedule_advance()

    def connection_lost(self, exc: Exception | None) -> None:
        self.network.links.discard(self)
        if self.network.client_context is not None and self.transport is not None:
            self.network.release_later(self.transport)
        self.transport = None
        self._cancel_hello_timer()
        self._report_close()

    def _report_close(self) -> None:
        if not self.is_closed:
            self.close()
            self.network.node.handle_close(self, read_clock())

    def _cancel_hello_timer(self) -> None:
        if self._hello_timer is not None:
            self._hello_timer.cancel()
            self._hello_timer = None

    def _authenticate(self, hello: Hello) -> None:
        if hello.version != PROTOCOL_VERSION:
            raise ProtocolError(f"protocol version {hello.version} is not supported; expected {PROTOCOL_VERSION}")
        roles = cast(ServerConfig, self.network.config).find_roles(hello.token)
        if not roles:
            raise ProtocolError("the token is not valid for this cluster")
        if hello.role is not None and hello.role not in roles:
            raise ProtocolError(f"the token does not have the {hello.role} role")
        self._cancel_hello_timer()
        self._reader.decoder, self._reader.max_bytes = framing.get_role_decoder(roles), framing.MAX_FRAME_BYTES


class TcpNetwork:
    """The `Network` of one node. `link_type` lets a testbed substitute links that it can partition."""

    node: Node

    def __init__(self, config: ClientConfig, link_type: type[TcpLink] = TcpLink, role: Role | None = None) -> None:
        self.role = role
        self.config = config
        self.loop = asyncio.get_running_loop()
        self.client_context = create_client_context(config)
        self.is_remote = config.tls is not None or config.allow_plaintext  # whether links may leave this machine
        self.links: set[TcpLink] = set()
        self.failure: asyncio.Future[None] = self.loop.create_future()  # holds an exception from `Node.advance`
        self._link_type = link_type
        self._listener: socket.socket | None = None
        self._connect_tasks: set[asyncio.Task[None]] = set()
        self._unflushed: dict[TcpLink, None] = {}
        self._is_running = False
        self._is_advance_scheduled = False
        self._timer: asyncio.TimerHandle | None = None
        self._timer_deadline = math.inf
        self._release_time = -math.inf
        _reserve_descriptors()
        for placer in config.placers:
            check_encryption(config, split_address(placer.address)[0])

    async def listen(self, address: str) -> int:
        """Accept connections on `address` and return the port. Call `start` before the next `await`."""
        host, port = split_address(address)
        context = create_server_context(self.config, host)
        try:
            family = socket.AF_INET6 if ":" in host else socket.AF_INET
            self._listener = socket.create_server((host, port), family=family, backlog=LISTEN_BACKLOG)
        except OSError as error:
            raise RidethroughError(f"cannot listen on {address}: {error.strerror}") from None
        self._listener.setblocking(False)
        self._watch_listener(self._listener, context)
        return int(self._listener.getsockname()[1])

    def start(self, node: Node) -> None:
        self.node = node
        self._is_running = True
        self.schedule_advance()

    def stop(self) -> None:
        """Close every link after its queued messages. The node receives no further calls."""
        self._is_running = False
        if self._listener is not None:
            self.loop.remove_reader(self._listener.fileno())
            self._listener.close()
            self._listener = None
        if self._timer is not None:
            self._timer.cancel()
        for task in self._connect_tasks:
            task.cancel()
        for link in list(self.links):
            link.close()
            link.flush()

    def connect(self, address: str) -> TcpLink:
        link = self._link_type(self, address)
        self.links.add(link)
        self._start_task(self._open_link(link, address))
        return link

    @property
    def has_queued_output(self) -> bool:
        return any(link.has_queued_output for link in self.links)

    @property
    def has_unanswered_pings(self) -> bool:
        return any(link.unanswered_ping_count > 0 and not link.is_closed for link in self.links)

    def release_later(self, transport: asyncio.Transport) -> None:
        """Keep a reference to the closed `transport` for a short time."""
        now = self.loop.time()
        if self._release_time < now + MAX_RELEASE_DELAY:
            self._release_time = max(self._release_time + RELEASE_SPACING, now + RELEASE_DELAY)
            self.loop.call_at(self._release_time, id, transport)

    def schedule_flush(self, link: TcpLink) -> None:
        self._unflushed[link] = None
        self.schedule_advance()

    def schedule_advance(self) -> None:
        """Call `Node.advance` once after the events of this loop iteration."""
        if self._is_running and not self._is_advance_scheduled:
            self._is_advance_scheduled = True
            self.loop.call_soon(self._advance_node)

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        task = self.loop.create_task(coroutine)
        self._connect_tasks.add(task)
        task.add_done_callback(self._connect_tasks.discard)

    def _watch_listener(self, listener: socket.socket, context: ssl.SSLContext | None) -> None:
        if listener is self._listener:
            self.loop.add_reader(listener.fileno(), self._accept_connections, listener, context)

    def _accept_connections(self, listener: socket.socket, context: ssl.SSLContext | None) -> None:
        try:
            for _ in range(ACCEPT_BATCH_SIZE):
                self._start_task(self._accept_link(listener.accept()[0], context))
        except (BlockingIOError, ConnectionError):
            pass
        except OSError as error:
            logger.warning("cannot accept a connection: %s", error)
            self.loop.remove_reader(listener.fileno())
            self.loop.call_later(ACCEPT_RETRY_DELAY, self._watch_listener, listener, context)

    async def _accept_link(self, connection: socket.socket, context: ssl.SSLContext | None) -> None:
        with contextlib.suppress(OSError):  # the connecting end reports a failed handshake
            _configure_socket(connection, ACCEPTED_KEEPALIVE_IDLE_S)
            await self.loop.connect_accepted_socket(lambda: self._link_type(self, None), connection, ssl=context)

    async def _open_link(self, link: TcpLink, address: str) -> None:
        try:
            host, port = split_address(address)
            check_encryption(self.config, host)
            async with asyncio.timeout(CONNECT_TIMEOUT):
                connection = await link.connect_socket(host, port)
            _configure_socket(connection, KEEPALIVE_IDLE_S)
            await self.loop.create_connection(
                lambda: link,
                sock=connection,
                ssl=self.client_context,
                server_hostname=host if self.client_context else None,
                ssl_handshake_timeout=HANDSHAKE_TIMEOUT if self.client_context else None,
            )
        except (OSError, InvalidInputError) as error:
            if not isinstance(error, ConnectionError | TimeoutError):
                logger.warning("cannot connect to %s: %s", address, error)
            link.connection_lost(error)

    def _handle_timer(self) -> None:
        self._timer, self._timer_deadline = None, math.inf
        self.schedule_advance()

    def _flush_links(self) -> None:
        links, self._unflushed = self._unflushed, {}
        for link in links:
            link.flush()

    def _advance_node(self) -> None:
        if not self._is_running:
            return
        try:
            deadline = self.node.advance(read_clock())
        except Exception as error:
            self.failure.set_exception(error)
            self.stop()
            return
        self._is_advance_scheduled = False
        self._flush_links()
        if deadline < self._timer_deadline:
            if self._timer is not None:
                self._timer.cancel()
            self._timer_deadline = deadline
            # The event loop rounds to milliseconds, so an unpadded timer can fire before `deadline`.
            self._timer = self.loop.call_later(max(deadline - time.monotonic(), 0) + 0.001, self._handle_timer)
