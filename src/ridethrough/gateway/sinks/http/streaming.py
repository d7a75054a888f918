"""Sends a response in chunks, and disconnects a reader that accepts no data."""

import asyncio
import fcntl
import math
import socket
import struct
import sys
import termios
from collections.abc import AsyncIterator, Iterator
from contextlib import closing, contextmanager, suppress

from aiohttp import web

WRITE_TIMEOUT_S = 30.0
_PROGRESS_INTERVAL_S = 0.25


async def send_chunks(
    request: web.Request, headers: dict[str, str], chunks: AsyncIterator[bytes], timeout_s: float = math.inf
) -> web.StreamResponse:
    """Stream a response. On any failure the connection is reset, so that the reader cannot take it for complete."""
    response = web.StreamResponse(headers=headers)
    with suppress(ConnectionError, TimeoutError), closing(_StallMonitor(request, timeout_s)) as monitor:
        try:
            await response.prepare(request)
            async for chunk in chunks:
                with monitor.track_write():
                    await response.write(chunk)
                await asyncio.sleep(0)  # `write` does not suspend while a fast reader catches up
        except BaseException:
            if request.transport is not None:
                request.transport.abort()
            raise
    return response


class _StallMonitor:
    """Resets a connection once its send queues have held data for `timeout_s` without shrinking.

    The duration of a write is no measure of progress: it blocks only when these queues hold megabytes, and resumes
    only after they have drained.
    """

    def __init__(self, request: web.Request, timeout_s: float) -> None:
        self._request = request
        self._timeout_s = timeout_s
        self._loop = asyncio.get_running_loop()
        self._timer: asyncio.TimerHandle | None = None
        self._queued_bytes = 0  # at the last sample
        self._deadline = math.inf

    @contextmanager
    def track_write(self) -> Iterator[None]:
        """Sample a backlog before and after the write, so that its data hides no progress."""
        if self._timer is None and self._timeout_s < math.inf:
            self._timer = self._loop.call_later(_PROGRESS_INTERVAL_S, self._check_progress)
        if self._queued_bytes:
            self._sample_queues()
        yield
        if self._queued_bytes:
            self._sample_queues()

    def close(self) -> None:
        if self._timer is not None:
            self._timer.cancel()

    def _sample_queues(self) -> None:
        previous_bytes, self._queued_bytes = self._queued_bytes, _count_queued_bytes(self._request.transport)
        if not 0 < previous_bytes <= self._queued_bytes:
            self._deadline = self._loop.time() + self._timeout_s

    def _check_progress(self) -> None:
        self._timer = None
        self._sample_queues()
        if not self._queued_bytes or (transport := self._request.transport) is None:
            return
        if self._loop.time() < self._deadline:
            self._timer = self._loop.call_later(_PROGRESS_INTERVAL_S, self._check_progress)
            return
        if connection := transport.get_extra_info("socket"):
            with suppress(OSError):  # without this option, the kernel keeps the connection until its queue has drained
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        transport.abort()


def _count_queued_bytes(transport: asyncio.Transport | None) -> int:
    """Count the transport's buffer and the kernel's unacknowledged data."""
    if transport is None or transport.is_closing():
        return 0
    kernel_size = bytes(4)
    if connection := transport.get_extra_info("socket"):
        with suppress(OSError, ValueError):  # the socket is closed
            kernel_size = fcntl.ioctl(connection.fileno(), termios.TIOCOUTQ, kernel_size)
    return transport.get_write_buffer_size() + int.from_bytes(kernel_size, sys.byteorder)
