"""Drives a `Node` with asyncio: authenticated TCP or TLS links, the system clock and one timer."""

import asyncio
import contextlib
import fcntl
import logging
import math
import os
import socket
import ssl
import struct
import sys
import termios
import time
from collections.abc import Coroutine
from functools import partial
from typing import Any, cast

from msgspec.structs import replace

from ridethrough.model.config import ClientConfig, Role, split_address
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.reports.status import CertificateExpiry
from ridethrough.process.resolver import resolve_host
from ridethrough.transport import framing
from ridethrough.transport.clock import FleetClock, SynchronizedNode
from ridethrough.transport.compression import COMPRESSIBLE_MESSAGES, compress_message, expand_message
from ridethrough.transport.keychain import RETIRED_TOKEN_REASON, Keychain, get_token_digest
from ridethrough.transport.listener import HANDSHAKE_TIMEOUT, Listener, get_peer_host
from ridethrough.transport.messages import (
    PERMITTED_MESSAGES,
    SELF_IDENTIFYING_MESSAGES,
    Compressed,
    DataMessage,
    EpochUpdate,
    GatewayHeartbeat,
    Grant,
    Hello,
    Message,
    Refusal,
)
from ridethrough.transport.node import CONNECT_TIMEOUT, Instant, Node, NodeFailure, ProtocolError
from ridethrough.transport.refusals import RefusalLog
from ridethrough.transport.step_queue import StepQueue
from ridethrough.transport.tls import (
    ClientCertificates,
    check_encryption,
    create_server_context,
    has_unknown_authority,
    load_client_certificates,
)
from ridethrough.transport.tls_transport import TlsTransport

logger = logging.getLogger(__name__)

# A write costs little beside this many bytes, and their receiver can start before the next message is encoded.
EARLY_FLUSH_BYTES = 4096
MIN_IDLE_SECONDS = 0.001  # after which input probably arrives alone, so that waiting for more would only cost time
LATE_TIMER_DELAY = 0.005  # after a longer stall, input is read before any timeout expires
MAX_QUEUED_BYTES = 2 * framing.MAX_FRAME_BYTES
MAX_BURST_BYTES, MAX_BURST_SECONDS = 8 * MAX_QUEUED_BYTES, 3.0  # one window's payloads may briefly exceed that limit
MAX_WRITE_BYTES = 1 << 20  # so that a backlog is neither encrypted nor copied at once
# Freeing a TLS connection's state takes as long as handling its loss, so it waits until a failover is over.
RELEASE_DELAY = 1.0
RELEASE_SPACING = 0.0003
MAX_RELEASE_DELAY = 3.0
# TCP's retransmission backoff stalls a connection for seconds after a partition heals; reconnecting is faster.
UNACKNOWLEDGED_TIMEOUT_MS = 3000
KEEPALIVE_IDLE_S = 3
ACCEPTED_KEEPALIVE_IDLE_S = 30  # only the connecting end has to notice a lost link quickly, because it reconnects
# TCP repeats the last packet of a burst only after its minimum retransmission timeout of 200 ms, which exceeds a short
# deadline. Linux 6.15 lets a socket lower it. A link then also counts as idle between windows, which resets its
# congestion window. So one that writes more than the initial window returns to the default. See journal/delivery.md.
SHORT_RETRANSMISSION_US, DEFAULT_RETRANSMISSION_US = 20_000, 200_000
INITIAL_WINDOW_BYTES = 14_000
_TCP_RTO_MIN_US = 45
_TCP_INFO = struct.Struct("=56xI")  # `tcpi_last_ack_recv` of Linux's `struct tcp_info`
_NO_BYTES = bytes(4)
_SELF_IDENTIFYING_MESSAGES = frozenset(
    kind for kinds in PERMITTED_MESSAGES.values() for kind in kinds if issubclass(kind, SELF_IDENTIFYING_MESSAGES)
)
_INSPECTED_MESSAGES = _SELF_IDENTIFYING_MESSAGES | {Compressed, EpochUpdate, GatewayHeartbeat, Refusal, Hello, Grant}


def read_clock() -> Instant:
    return tuple.__new__(Instant, (time.monotonic(), time.time()))  # without the Python frame of `Instant.__new__`


def _configure_socket(connection: socket.socket, keepalive_idle_s: int) -> None:
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    if sys.platform == "linux":
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, keepalive_idle_s)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, UNACKNOWLEDGED_TIMEOUT_MS)


def _set_min_retransmission_timeout(transport: asyncio.BaseTransport, microseconds: int) -> None:
    if sys.platform == "linux" and (connection := transport.get_extra_info("socket")) is not None:
        with contextlib.suppress(OSError):  # an earlier kernel
            connection.setsockopt(socket.IPPROTO_TCP, _TCP_RTO_MIN_US, microseconds)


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


async def _connect_host(host: str, port: int) -> socket.socket:
    """Return a TCP connection to the first address of `host` that accepts one."""
    loop, last_error = asyncio.get_running_loop(), OSError(f"{host} has no address")
    for family, address in await resolve_host(host, port):
        with contextlib.ExitStack() as cleanup:
            try:
                connection = cleanup.enter_context(socket.socket(family, socket.SOCK_STREAM, socket.IPPROTO_TCP))
                await _connect_address(loop, connection, address)
            except OSError as error:
                last_error = error
                continue
            cleanup.pop_all()
            return connection
    raise last_error


async def is_connection_refused(address: str) -> bool:
    """Return whether the host of `address` answers that nothing listens there. A timeout is no such answer."""
    try:
        async with asyncio.timeout(CONNECT_TIMEOUT):
            (await _connect_host(*split_address(address))).close()
    except OSError as error:
        return isinstance(error, ConnectionRefusedError)
    return False


class TcpLink(asyncio.Protocol):
    """One connection. `address` is None for an accepted one. Small messages of one loop iteration share a write."""

    def __init__(self, network: "TcpNetwork", address: str | None) -> None:
        self.network = network
        self.address = address
        self.transport: asyncio.Transport | None = None
        self.is_closed = False
        self.has_reached_host = False  # of an outgoing link with TLS: whether its TCP handshake has completed
        self._descriptor = -1  # valid while `transport` is open
        self._output = bytearray()
        self._is_writing_paused = False
        self._is_backlogged = False  # whether `flush` must check the queue's limits
        self._usual_bytes = INITIAL_WINDOW_BYTES  # of one write
        self._unwritten_bytes = 0  # that the last `flush` left in `_output`
        self._overflow_time = math.inf  # since which over MAX_QUEUED_BYTES are queued
        # Only the connecting end compresses. On loopback, bytes cost less than compression.
        self._is_compressing = address is not None and network.is_remote
        self.peer_expiry: CertificateExpiry | None = None
        self._peer_incarnation = 0  # that the peer of an accepted link has proved
        self._peer_token_digest = ""
        self._peer_roles: frozenset[Role] = frozenset()
        if address is None:
            self._reader = framing.FrameReader(framing.HELLO_DECODER, framing.MAX_HELLO_BYTES)
        else:
            self._reader = framing.FrameReader(framing.SERVER_DECODER, framing.MAX_FRAME_BYTES)
            self.send(replace(network.keychain.create_hello(address), certificate_expiry=network.certificate_expiry))

    def send(self, message: Message) -> None:
        if not self.is_closed:
            if type(message) is EpochUpdate:
                message = replace(message, signature=self.network.keychain.sign_epoch(message))
            is_compressible = self._is_compressing and type(message) in COMPRESSIBLE_MESSAGES
            encoded = compress_message(message) if is_compressible else message
            framing.append_frame(self._output, encoded)
            self.network.schedule_flush(self)
            # An `AcknowledgementRequest` may follow a data message.
            if len(self._output) >= EARLY_FLUSH_BYTES and not isinstance(message, DataMessage) and self.transport:
                # The peer has had no time to read this iteration's output, so that must stay below MAX_QUEUED_BYTES.
                queued_bytes = self.transport.get_write_buffer_size() + len(self._output)
                if queued_bytes <= framing.MAX_FRAME_BYTES:
                    self.flush()

    def close(self) -> None:
        self.is_closed = True
        self.network.schedule_flush(self)

    def measure_progress_age(self) -> float | None:
        if self.has_reached_host and self.transport is None and not self.is_closed:
            return None  # the TLS handshake waits for one of the two processes, so another route would not help
        if sys.platform == "linux" and self.transport is not None and not self.transport.is_closing():
            try:
                if fcntl.ioctl(self._descriptor, termios.TIOCOUTQ, _NO_BYTES) == _NO_BYTES:  # none is unacknowledged
                    return math.inf if self._output else None
                connection = self.transport.get_extra_info("socket")
                data = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size) if connection else b""
                return float(_TCP_INFO.unpack(data)[0] / 1000)
            except (OSError, struct.error):
                pass
        return math.inf

    def flush(self) -> None:
        transport = self.transport
        if transport is None or transport.is_closing():
            return
        if 0 < len(self._output) <= self._usual_bytes and not (self._is_backlogged or self.is_closed):  # the usual case
            output, self._output = self._output, bytearray()
            self.network.byte_count += len(output)
            transport.write(output)
            return
        if len(self._output) > self._usual_bytes == INITIAL_WINDOW_BYTES:
            self._usual_bytes = MAX_WRITE_BYTES
            _set_min_retransmission_timeout(transport, DEFAULT_RETRANSMISSION_US)
        if self._check_overflow(transport.get_write_buffer_size() + self._unwritten_bytes):
            logger.warning("closed a link whose peer does not read", extra={"address": self.address})
            transport.abort()
            return
        while self._output and not self._is_writing_paused and not transport.is_closing():
            if len(self._output) <= MAX_WRITE_BYTES:
                output, self._output = self._output, bytearray()
            else:
                output = self._output[:MAX_WRITE_BYTES]
                del self._output[:MAX_WRITE_BYTES]
            self.network.byte_count += len(output)
            transport.write(output)
        self._unwritten_bytes = len(self._output)
        self._is_backlogged = self._is_writing_paused or self._overflow_time < math.inf
        if self.is_closed and not self._output:
            transport.close()

    def pause_writing(self) -> None:
        self._is_writing_paused = self._is_backlogged = True

    def resume_writing(self) -> None:
        self._is_writing_paused = False
        self.network.loop.call_soon(self.flush)  # also after `TcpNetwork.stop`

    async def connect_socket(self, host: str, port: int) -> socket.socket:
        return await _connect_host(host, port)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self._descriptor = transport.get_extra_info("socket").fileno()
        self.network.links.add(self)
        _set_min_retransmission_timeout(transport, SHORT_RETRANSMISSION_US)
        self.flush()

    def data_received(self, data: bytes) -> None:
        now, network = read_clock(), self.network
        network.byte_count += len(data)
        is_wake_up = network.start_input(now.monotonic)
        try:
            for message in self._reader.read_messages(data):
                if self.is_closed:
                    break
                if type(message) not in _INSPECTED_MESSAGES:
                    self.deliver_message(message, now)
                elif (inspected := self._inspect_message(message)) is not None:
                    self.deliver_message(inspected, now)
        except ProtocolError as error:
            self._refuse_peer(str(error))
        except NodeFailure as error:
            self.network.fail_node(error)
        except Exception:
            logger.exception("closed a link whose message could not be handled")
            self._report_close()
        finally:
            if is_wake_up:
                network.advance_node()

    def deliver_message(self, message: Message, now: Instant) -> None:
        """Pass a decoded and verified message to the node."""
        self.network.synchronized_node.handle_message(self, message, now)

    def connection_lost(self, exc: Exception | None) -> None:
        self.network.links.discard(self)
        if self.network.client_context is not None and self.transport is not None:
            self.network.release_later(self.transport)
        self.transport, self._output = None, bytearray()
        self._report_close()

    def recheck_token(self) -> None:
        """Close an accepted link whose token has lost a role since its `Hello`."""
        if self._peer_roles and not self._peer_roles <= self.network.keychain.find_roles(self._peer_token_digest):
            self._refuse_peer(RETIRED_TOKEN_REASON)

    def _check_overflow(self, queued_bytes: int) -> bool:
        if queued_bytes <= MAX_QUEUED_BYTES:
            self._overflow_time = math.inf
            return False
        self._overflow_time = min(self._overflow_time, now := time.monotonic())
        return queued_bytes > MAX_BURST_BYTES or now > self._overflow_time + MAX_BURST_SECONDS

    def _refuse_peer(self, reason: str) -> None:
        host = get_peer_host(self.transport)
        self.network.refusals.record_refusal("refused a link", host, time.monotonic(), reason=reason)
        self.send(Refusal(reason))
        self._report_close()

    def _report_close(self) -> None:
        if not self.is_closed:
            self.close()
            self.network.synchronized_node.handle_close(self, read_clock())

    def _authenticate(self, hello: Hello) -> None:
        roles, self._peer_incarnation = self.network.keychain.verify_hello(hello)
        self._peer_token_digest, self._peer_roles = get_token_digest(hello), roles
        self._reader.decoder, self._reader.max_bytes = framing.get_role_decoder(roles), framing.MAX_FRAME_BYTES
        if self.network.listener is not None:
            self.network.listener.record_authentication(self.transport)
        if hello.certificate_expiry is not None:
            self.peer_expiry = CertificateExpiry(hello.certificate_expiry, get_peer_host(self.transport))
        if grant := self.network.keychain.create_grant(hello):
            self.send(grant)

    def _inspect_message(self, message: Message) -> Message | None:
        """Return what the node receives for one of `_INSPECTED_MESSAGES`, once its origin is verified."""
        if type(message) is Compressed:
            message = self._reader.decode_message(expand_message(message))
        if type(message) in _SELF_IDENTIFYING_MESSAGES:
            self._verify_incarnation(message.incarnation)  # type: ignore[attr-defined]
        elif type(message) is EpochUpdate:
            self.network.keychain.verify_epoch(message, self.address)
        elif type(message) is GatewayHeartbeat:
            self._verify_incarnation(message.member.incarnation)
        elif type(message) is Refusal:
            logger.warning("%s refused the link: %s", self.address, message.reason)
            self.network.keychain.record_refusal(self.address, message.reason)
        elif type(message) is Hello:
            self._authenticate(message)
            return None
        elif type(message) is Grant:
            self.network.accept_grant(self, message)
            return None
        return message

    def _verify_incarnation(self, incarnation: int) -> None:
        if self.address is None and incarnation != self._peer_incarnation:
            raise ProtocolError(f"incarnation {incarnation} is not the sender's")


class TcpNetwork:
    """The `Network` of one node."""

    link_type: type[TcpLink] = TcpLink  # a testbed's process substitutes links that it can partition
    node: Node
    synchronized_node: SynchronizedNode

    def __init__(self, config: ClientConfig, role: Role | None = None) -> None:
        self.keychain = Keychain(config, role)
        self.refusals = RefusalLog()
        self.listener: Listener | None = None
        self.loop = asyncio.get_running_loop()
        self._server_context: ssl.SSLContext | None = None
        self.config = config
        self.client_context, self.certificate_expiry = load_client_certificates(config)
        self.is_remote = config.tls is not None or config.allow_plaintext  # whether links may leave this machine
        self.links: set[TcpLink] = set()
        self.byte_count = 0  # sent and received
        self.clock = FleetClock()  # a client replaces it before `start`, to share one among its networks
        self.failure: asyncio.Future[None] = self.loop.create_future()  # holds an exception from `Node.advance`
        self._connect_tasks: set[asyncio.Task[None]] = set()
        # A gateway opens hundreds of links at once. Their handshakes would otherwise delay its heartbeats and its rows.
        self._handshake_steps = StepQueue()
        self._unflushed: dict[TcpLink, None] = {}
        self._is_running = False
        self._is_advance_scheduled = False
        self._timer: asyncio.TimerHandle | None = None
        self._timer_deadline = math.inf
        self._release_time = -math.inf
        self._idle_time = math.inf  # from which input may call `advance_node` directly
        for placer in config.placers:
            check_encryption(config, split_address(placer.address)[0])

    def replace_credentials(self, config: ClientConfig, certificates: ClientCertificates) -> None:
        """Use the token and the TLS files of `config` for new links, and close those whose token it retires."""
        self.config, (self.client_context, self.certificate_expiry) = config, certificates
        if self._server_context is not None:
            self._server_context = create_server_context(config, "")
        self.keychain.replace_credentials(config)
        for link in list(self.links):
            link.recheck_token()

    async def listen(self, address: str, advertised_host: str | None = None) -> int:
        """Accept connections on `address` and return the port. Call `start` before the next `await`."""
        host = split_address(address)[0]
        self._server_context = create_server_context(self.config, host)
        configure_socket = partial(_configure_socket, keepalive_idle_s=ACCEPTED_KEEPALIVE_IDLE_S)

        def create_protocol() -> asyncio.Protocol:
            link = self.link_type(self, None)
            return link if self._server_context is None else TlsTransport(link, self._server_context)

        self.listener = Listener(address, None, create_protocol, configure_socket)
        self.keychain.address = f"{advertised_host or host}:{self.listener.port}"
        return self.listener.port

    def start(self, node: Node) -> None:
        self.node, self.synchronized_node = node, SynchronizedNode(node, self.clock)
        self._is_running = True
        self.schedule_advance()

    def stop(self) -> None:
        """Close every link after its queued messages. The node receives no further calls."""
        self._is_running = False
        if self.listener is not None:
            self.listener.close()
        if self._timer is not None:
            self._timer.cancel()
        for task in self._connect_tasks:
            task.cancel()
        for link in list(self.links):
            link.close()
            link.flush()
            self.clock.remove_link(link)

    def fail_node(self, error: BaseException) -> None:
        """Stop, and complete `failure` so that the process exits."""
        self.stop()
        if isinstance(error, KeyboardInterrupt | SystemExit):
            raise error
        failure = error
        if not isinstance(error, Exception):  # a `CancelledError` would look like the waiting task's own cancellation
            failure = NodeFailure(f"the node raised {error!r}")
            failure.__cause__ = error
        self.failure.set_exception(failure)

    def connect(self, address: str) -> TcpLink:
        link = self.link_type(self, address)
        self.links.add(link)
        self._start_task(self._open_link(link, address))
        if address in self.keychain.placer_addresses:
            self.clock.add_link(link, time.monotonic())
        return link

    def read_clock(self) -> Instant:
        """Return the monotonic time and fleet time."""
        return self.clock.convert_time(read_clock())

    def find_first_expiry(self) -> CertificateExpiry | None:
        """Consider this process's certificates, and those of each process that is connected to it."""
        expiries = [link.peer_expiry for link in self.links if link.peer_expiry is not None]
        if self.certificate_expiry is not None:
            expiries.append(CertificateExpiry(self.certificate_expiry, split_address(self.keychain.address)[0]))
        return min(expiries, default=None)

    def accept_grant(self, link: TcpLink, grant: Grant) -> None:
        connected_addresses = {item.address for item in self.links if item.transport is not None}
        self.keychain.accept_grant(link.address, grant, connected_addresses)
        if grant.token_digests is not None:
            for item in list(self.links):
                item.recheck_token()

    def release_later(self, transport: asyncio.Transport) -> None:
        """Keep a reference to the closed `transport` for a short time."""
        now = self.loop.time()
        if self._release_time < now + MAX_RELEASE_DELAY:
            self._release_time = max(self._release_time + RELEASE_SPACING, now + RELEASE_DELAY)
            self.loop.call_at(self._release_time, id, transport)

    def schedule_flush(self, link: TcpLink) -> None:
        self._unflushed[link] = None
        if not self._is_advance_scheduled:
            self.schedule_advance()

    def schedule_advance(self) -> None:
        """Call `Node.advance` once after the events of this loop iteration."""
        if self._is_running and not self._is_advance_scheduled:
            self._is_advance_scheduled = True
            self.loop.call_soon(self.advance_node)

    def start_input(self, now: float) -> bool:
        """Return True if the caller must call `advance_node` after its input. Otherwise that call is scheduled.

        This saves an idle process an iteration of the event loop. A busy one, or one whose timer is due, first reads
        all of its links.
        """
        if self._is_advance_scheduled or not self._idle_time < now < self._timer_deadline:
            self.schedule_advance()
            return False
        self._is_advance_scheduled = True
        return True

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        task = self.loop.create_task(coroutine)
        self._connect_tasks.add(task)
        task.add_done_callback(self._connect_tasks.discard)

    async def _open_link(self, link: TcpLink, address: str) -> None:
        try:
            host, port = split_address(address)
            check_encryption(self.config, host)
            async with asyncio.timeout(CONNECT_TIMEOUT):
                connection = await link.connect_socket(host, port)
            link.has_reached_host = self.client_context is not None
            _configure_socket(connection, KEEPALIVE_IDLE_S)
            context, add_step = self.client_context, self._handshake_steps.add_step
            protocol = link if context is None else TlsTransport(link, context, host, add_step)
            await self.loop.create_connection(lambda: protocol, sock=connection)
            if isinstance(protocol, TlsTransport):
                async with asyncio.timeout(HANDSHAKE_TIMEOUT):
                    await protocol.wait_for_handshake()
        except (OSError, InvalidInputError) as error:
            if not isinstance(error, ConnectionError | TimeoutError):
                logger.warning("cannot connect to %s: %s", address, error)
            if has_unknown_authority(error):
                self.keychain.record_unknown_authority(address)
            link.connection_lost(error)

    def _handle_timer(self) -> None:
        is_late = time.monotonic() > self._timer_deadline + LATE_TIMER_DELAY
        self._timer, self._timer_deadline = None, math.inf
        if is_late or self._is_advance_scheduled:
            self.schedule_advance()
        else:  # this saves an iteration of the event loop
            self._is_advance_scheduled = True
            self.advance_node()

    def flush_links(self) -> None:
        links, self._unflushed = self._unflushed, {}
        for link in links:
            link.flush()

    def advance_node(self) -> None:
        if not self._is_running:
            return
        try:
            deadline = self.synchronized_node.advance(read_clock())
        except BaseException as error:
            self.fail_node(error)
            return
        self._is_advance_scheduled = False
        if self._unflushed:
            self.flush_links()
        now = time.monotonic()
        self._idle_time = now + MIN_IDLE_SECONDS
        if deadline != self._timer_deadline:  # a later one too: a needless wake-up costs more than a new timer
            if self._timer is not None:
                self._timer.cancel()
            self._timer, self._timer_deadline = None, deadline
        if self._timer is None and deadline < math.inf:
            # The event loop rounds to milliseconds, so an unpadded timer can fire before `deadline`.
            self._timer = self.loop.call_later(max(deadline - now, 0) + 0.001, self._handle_timer)
