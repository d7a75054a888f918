"""Opens the devices' sockets, and decides when to open them again.

A takeover opens thousands at once, so a device has no task: attempts are queued, and each call makes a batch of them.
"""

import asyncio
import errno
import heapq
import itertools
import logging
import math
import os
import random
import select
import socket
import time
from collections import deque
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from typing import Protocol

from ridethrough.gateway.connectors.c37118.devices import PROTOCOL, Device, DeviceLog
from ridethrough.gateway.connectors.c37118.receiver import CLOSED_BY_DEVICE, SHED, FrameReceiver
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.model.config import split_address
from ridethrough.process.resolver import SocketAddress, resolve_host

CUT_OFF = "the gateway is cut off from the cluster"
DISPLACED = "the device serves another client; set replicas to 1 if it accepts one connection"
_BATCH_SIZE = 256
# The kernel drops the datagrams that exceed it during a stall. Its default holds 0.25 s of a concentrator with 500
# stations. It is a limit, not an allocation, and `net.core.rmem_max` caps it.
_DATAGRAM_BUFFER_BYTES = 4 * 2**20
_MIN_RETRY_DELAY_S = 0.05
_MAX_RETRY_DELAY_S = 2.0
# A device that closes this many consecutive connections within this time each is serving another client instead.
_DISPLACEMENT_COUNT = 2
_DISPLACEMENT_TIME_S = 1.5
_MIN_STANDBY_TIMEOUT_S, _MAX_STANDBY_TIMEOUT_S = 60.0, 3600.0  # it doubles, because a needless takeover costs a window


class ClusterView(Protocol):
    def is_connected(self) -> bool:
        """Whether the gateway reaches most of the cluster."""

    def is_epoch_confirmed(self, since: float, now: float) -> bool:
        """Whether the gateway knows that its epoch was current recently, and after the monotonic time `since`."""


@dataclass(slots=True, eq=False)
class _Attempts:
    device: Device
    sequence: int = 0  # of its only valid entry in the heap of timers
    start_time: float = 0.0  # monotonic, of the latest attempt
    end_time: float = -math.inf  # of the latest connection
    addresses: list[SocketAddress] = field(default_factory=list)  # that this attempt has not tried yet
    socket: "socket.socket | None" = None  # while it connects
    task: "asyncio.Task[None] | None" = None  # resolves its name, or stands by
    delay_s: float = _MIN_RETRY_DELAY_S
    logged_cause: str = ""
    displacement_count: int = 0
    standby_timeout_s: float = _MIN_STANDBY_TIMEOUT_S


def _parse_ipv4(address: str) -> list[SocketAddress]:
    """Return no address for a host name or an IPv6 address, which need the resolver."""
    host, port = split_address(address)
    try:
        socket.inet_pton(socket.AF_INET, host)
    except (OSError, ValueError):
        return []
    return [SocketAddress(socket.AF_INET, (host, port))]


class ConnectionManager:
    def __init__(
        self,
        receiver: FrameReceiver,
        cluster: ClusterView,
        stand_by: Callable[[Device, float], Awaitable[None]],
        metrics: GatewayMetrics,
        log: DeviceLog,
    ) -> None:
        """`stand_by(device, timeout_s)` returns once no other gateway delivers the device's sources."""
        self.shed: dict[int, Device] = {}  # closed until `resume_device`, by index
        self._receiver, self._cluster, self._stand_by, self._metrics, self._log = (
            receiver,
            cluster,
            stand_by,
            metrics,
            log,
        )
        self._attempts: dict[int, _Attempts] = {}  # by index, of the devices that should be connected
        self._queue: deque[_Attempts] = deque()
        self._timers: list[tuple[float, int, _Attempts]] = []  # a heap of retries and of connection timeouts
        self._sequences = itertools.count(1)
        self._connecting: dict[int, _Attempts] = {}  # by descriptor
        self._selector = select.epoll()
        receiver.on_close = self._handle_close

    @property
    def has_queued_attempts(self) -> bool:
        return bool(self._queue)

    @property
    def is_connecting(self) -> bool:
        return bool(self._connecting)

    def start_device(self, device: Device) -> None:
        if device.index not in self._attempts:
            self._attempts[device.index] = attempts = _Attempts(device)
            self._queue.append(attempts)

    def stop_device(self, device: Device) -> None:
        if attempts := self._attempts.pop(device.index, None):
            self.shed.pop(device.index, None)
            self._abort_attempt(attempts)
            self._receiver.close_connection(device, "")

    def resume_device(self, index: int) -> None:
        del self.shed[index]
        self._queue.append(self._attempts[index])

    def close(self) -> None:
        self._selector.close()

    def advance(self, now: float) -> None:
        """Start a batch of the attempts that are due, and pass the established connections to the receiver."""
        self._finish_attempts()
        while self._timers and self._timers[0][0] <= now:
            _, sequence, attempts = heapq.heappop(self._timers)
            if sequence == attempts.sequence and attempts.socket is not None:
                self._fail_attempt(attempts, "timeout")
            elif sequence == attempts.sequence:
                self._queue.append(attempts)
        for _ in range(min(len(self._queue), _BATCH_SIZE)):
            attempts = self._queue.popleft()
            if self._attempts.get(attempts.device.index) is attempts:
                self._start_attempt(attempts, now)
        self._finish_attempts()

    def _set_timer(self, attempts: _Attempts, due_time: float) -> None:
        attempts.sequence = next(self._sequences)
        heapq.heappush(self._timers, (due_time, attempts.sequence, attempts))

    def _start_attempt(self, attempts: _Attempts, now: float) -> None:
        """A gateway with an outdated epoch must not take a device's only connection from its new owner."""
        definition = attempts.device.definition
        if definition.is_exclusive and not self._cluster.is_epoch_confirmed(attempts.end_time, now):
            self._set_timer(attempts, now + _MIN_RETRY_DELAY_S)
            return
        attempts.start_time, attempts.addresses = now, _parse_ipv4(definition.stream.address)
        if attempts.addresses:
            self._connect_next_address(attempts)
        else:
            attempts.task = asyncio.create_task(self._resolve_address(attempts))

    async def _resolve_address(self, attempts: _Attempts) -> None:
        stream = attempts.device.definition.stream
        try:
            async with asyncio.timeout(stream.timeout_s):
                attempts.addresses = await resolve_host(*split_address(stream.address))
        except OSError as error:
            attempts.task = None
            self._fail_attempt(attempts, f"the host name is not resolved ({error.strerror or type(error).__name__})")
        else:
            attempts.task = None
            self._connect_next_address(attempts)

    def _connect_next_address(self, attempts: _Attempts) -> None:
        (family, address), stream = attempts.addresses.pop(0), attempts.device.definition.stream
        kind = socket.SOCK_DGRAM if stream.transport == "udp" else socket.SOCK_STREAM
        try:
            attempts.socket = socket.socket(family, kind | socket.SOCK_NONBLOCK, 0)
            if kind == socket.SOCK_DGRAM:
                attempts.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _DATAGRAM_BUFFER_BYTES)
            descriptor = attempts.socket.fileno()
            if (code := attempts.socket.connect_ex(address)) in (0, errno.EINPROGRESS):
                self._selector.register(descriptor, select.EPOLLOUT | select.EPOLLONESHOT)
                self._connecting[descriptor] = attempts
                self._set_timer(attempts, attempts.start_time + stream.timeout_s)
                return
        except OSError as error:
            code = error.errno or errno.EIO
        self._try_next_address(attempts, code)

    def _try_next_address(self, attempts: _Attempts, code: int) -> None:
        if attempts.addresses:
            self._abort_attempt(attempts)
            self._connect_next_address(attempts)
        else:
            self._fail_attempt(attempts, os.strerror(code))

    def _finish_attempts(self) -> None:
        for descriptor, events in self._selector.poll(0, 4 * _BATCH_SIZE) if self._connecting else ():
            attempts = self._connecting.pop(descriptor)
            assert attempts.socket is not None
            if events & select.EPOLLERR:
                self._try_next_address(attempts, attempts.socket.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR))
            else:  # the selector forgets the socket when it is closed
                connected, attempts.socket, attempts.sequence = attempts.socket, None, 0
                self._receiver.add_connection(attempts.device, connected)
        self._receiver.flush_commands()

    def _abort_attempt(self, attempts: _Attempts) -> None:
        if attempts.socket is not None:
            self._connecting.pop(attempts.socket.fileno(), None)
            attempts.socket.close()
        if attempts.task is not None:
            attempts.task.cancel()
        attempts.socket, attempts.task, attempts.sequence = None, None, 0

    def _fail_attempt(self, attempts: _Attempts, reason: str) -> None:
        self._abort_attempt(attempts)
        attempts.device.failure = f"cannot connect: {reason}"
        self._handle_close(attempts.device, attempts.device.failure, was_configured=False)

    def _handle_close(self, device: Device, cause: str, was_configured: bool) -> None:
        if (attempts := self._attempts.get(device.index)) is None:
            return
        attempts.end_time = now = time.monotonic()
        if cause == SHED:
            self.shed[device.index] = device
            return
        self._metrics.errors.labels(PROTOCOL).inc()
        is_brief = now < attempts.start_time + _DISPLACEMENT_TIME_S
        if cause != attempts.logged_cause or (was_configured and not is_brief):
            self._log.write_line(logging.WARNING, "PMU stream failed", device, cause=cause)
            attempts.logged_cause = cause
        is_displaced = was_configured and cause == CLOSED_BY_DEVICE and not device.definition.is_exclusive
        attempts.displacement_count = attempts.displacement_count + is_displaced if is_brief else 0
        has_worked = is_displaced or (was_configured and not is_brief)
        attempts.delay_s = _MIN_RETRY_DELAY_S if has_worked else min(2 * attempts.delay_s, _MAX_RETRY_DELAY_S)
        if attempts.displacement_count >= _DISPLACEMENT_COUNT or (is_displaced and not self._cluster.is_connected()):
            attempts.task = asyncio.create_task(self._wait_for_turn(attempts))
            return
        if not is_brief:
            attempts.standby_timeout_s = _MIN_STANDBY_TIMEOUT_S
        self._set_timer(attempts, now + attempts.delay_s * random.uniform(0.5, 1))

    async def _wait_for_turn(self, attempts: _Attempts) -> None:
        self._log.write_line(logging.INFO, "the PMU serves another client; standing by", attempts.device)
        attempts.device.failure, timeout_s = DISPLACED, attempts.standby_timeout_s
        attempts.displacement_count, attempts.standby_timeout_s = 0, min(2 * timeout_s, _MAX_STANDBY_TIMEOUT_S)
        try:
            await self._stand_by(attempts.device, timeout_s)
        finally:
            if self._attempts.get(attempts.device.index) is attempts:
                attempts.task = None
                self._set_timer(attempts, time.monotonic() + attempts.delay_s * random.uniform(0.5, 1))
