"""Sends a response in chunks, and disconnects a reader that accepts no data."""

import asyncio
import fcntl
import math
import termios
from collections.abc import AsyncIterator, Iterator
from contextlib import contextmanager, suppress

from aiohttp import web

WRITE_TIMEOUT_S = 30.0
_PROGRESS_INTERVAL_S = 0.25


async def send_chunks(
    request: web.Request, headers: dict[str, str], chunks: AsyncIterator[bytes], timeout_s: float = math.inf
) -> web.StreamResponse:
    """Stream a response. On any failure the connection is reset, so that the reader cannot take it for complete."""
    response = web.StreamResponse(headers=headers)
    with suppress(ConnectionError, TimeoutError):
        try:
            await response.prepare(request)
            async for chunk in chunks:
                with _abort_on_stall(request, timeout_s):
                    await response.write(chunk)
                await asyncio.sleep(0)  # `write` does not suspend while a fast reader catches up
        except BaseException:
            if request.transport is not None:
                request.transport.abort()
            raise
    return response


@contextmanager
def _abort_on_stall(request: web.Request, timeout_s: float) -> Iterator[None]:
    """Reset the connection once its send queues have not changed for `timeout_s`.

    The duration of a write is no measure of progress: it resumes only after megabytes of these queues have drained.
    """
    loop = asyncio.get_running_loop()
    timer: asyncio.TimerHandle

    def check_progress(previous_sizes: object, deadline: float) -> None:
        nonlocal timer
        if (transport := request.transport) is None:
            return
        if (sizes := _read_queue_sizes(transport)) != previous_sizes:
            deadline = loop.time() + timeout_s
        if loop.time() >= deadline:
            transport.abort()
        else:
            timer = loop.call_later(_PROGRESS_INTERVAL_S, check_progress, sizes, deadline)

    timer = loop.call_later(_PROGRESS_INTERVAL_S, check_progress, None, math.inf)
    try:
        yield
    finally:
        timer.cancel()


def _read_queue_sizes(transport: asyncio.Transport) -> tuple[int, bytes]:
    """Return the byte counts of the transport's buffer and, as a C integer, of the kernel's unacknowledged data."""
    kernel_size = bytes(4)
    if connection := transport.get_extra_info("socket"):
        with suppress(OSError, ValueError):  # the socket is closed
            kernel_size = fcntl.ioctl(connection.fileno(), termios.TIOCOUTQ, kernel_size)
    return transport.get_write_buffer_size(), kernel_size
