"""Messages between a worker and its child processes, over a Unix socket that preserves message boundaries.

A message is a list of buffers. A small one is a single packet. A large one is written once to shared memory, whose
descriptor is passed instead, and the receiver reads it in place.
"""

import array
import asyncio
import mmap
import os
import socket
import threading
import weakref
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from itertools import accumulate, pairwise

MAX_PACKET_BYTES = 96 << 10  # below the default size of a socket's send buffer
MIN_DEFERRED_RELEASE_BYTES = 8 << 20  # freeing shared memory takes about 0.5 ms per MiB
WRITE_CHUNK_BYTES = 2 << 20  # about 1 ms of the event loop

Buffers = Sequence[bytes | memoryview]


def create_socket_pair() -> tuple[socket.socket, socket.socket]:
    return socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)


def _add_lengths(buffers: Buffers) -> Buffers:
    return [array.array("Q", [len(buffers), *map(len, buffers)]).tobytes(), *buffers]


def _write_chunks(descriptor: int, parts: Buffers) -> Iterator[None]:
    chunk_bytes = 0
    for buffer in parts:
        part = memoryview(buffer)
        while part:
            byte_count = os.write(descriptor, part[: WRITE_CHUNK_BYTES - chunk_bytes])
            part, chunk_bytes = part[byte_count:], (chunk_bytes + byte_count) % WRITE_CHUNK_BYTES
            if not chunk_bytes:
                yield


def _send_in_steps(connection: socket.socket, buffers: Buffers, attachment: socket.socket | None) -> Iterator[bool]:
    """Send one message. Yields False after each bounded piece of work, and True while `connection` is full."""
    parts, descriptors = _add_lengths(buffers), [attachment.detach()] if attachment else []
    try:
        if sum(map(len, parts)) > MAX_PACKET_BYTES:
            descriptors.append(os.memfd_create("ridethrough"))
            yield from (False for _ in _write_chunks(descriptors[-1], parts))
            parts = [b"\0"]
        rights = [(socket.SOL_SOCKET, socket.SCM_RIGHTS, array.array("i", descriptors))] if descriptors else []
        while True:
            try:
                connection.sendmsg(parts, rights)
                return
            except BlockingIOError:
                yield True
    finally:
        for descriptor in descriptors:
            os.close(descriptor)


def send_message(connection: socket.socket, buffers: Buffers) -> None:
    """Send on a blocking socket."""
    deque(_send_in_steps(connection, buffers, None), maxlen=0)


def _close_in_thread(descriptor: int) -> None:
    threading.Thread(target=os.close, args=(descriptor,), daemon=True).start()


def receive_message(connection: socket.socket, defers_release: bool = False) -> tuple[list[memoryview], list[int]]:
    """Return a message's buffers and attached descriptors. Raises EOFError if the peer has closed `connection`."""
    data, descriptors, _, _ = socket.recv_fds(connection, MAX_PACKET_BYTES, 2)
    if not data:
        raise EOFError
    view = memoryview(data)
    if len(data) == 1:
        with open(descriptors.pop(), "rb", buffering=0) as memory:
            view = memoryview(mmap.mmap(memory.fileno(), 0, prot=mmap.PROT_READ))
            if defers_release and len(view) >= MIN_DEFERRED_RELEASE_BYTES:  # the last descriptor frees the pages
                weakref.finalize(view.obj, _close_in_thread, os.dup(memory.fileno())).atexit = False
    start = 8 + 8 * view[:8].cast("Q")[0]
    return [view[low:high] for low, high in pairwise(accumulate(view[8:start].cast("Q"), initial=start))], descriptors


class Channel:
    """The worker's end, which never blocks the event loop. `on_close` follows the peer's exit or malformed data."""

    def __init__(
        self, connection: socket.socket, on_message: Callable[[list[memoryview]], None], on_close: Callable[[], None]
    ) -> None:
        self._connection, self._on_message, self._on_close = connection, on_message, on_close
        self._loop = asyncio.get_running_loop()
        self._queue: deque[Iterator[bool]] = deque()
        connection.setblocking(False)
        self._loop.add_reader(connection.fileno(), self._read_message)

    @property
    def unsent_count(self) -> int:
        return len(self._queue)

    def send_message(self, buffers: Buffers, attachment: socket.socket | None = None) -> None:
        """Queue a message. This process's copy of `attachment` is closed once it is sent."""
        if self._connection.fileno() >= 0:
            self._queue.append(_send_in_steps(self._connection, buffers, attachment))
            if len(self._queue) == 1:
                self._flush_queue()

    def close(self) -> None:
        if (descriptor := self._connection.fileno()) >= 0:
            self._queue.clear()
            self._loop.remove_reader(descriptor)
            self._loop.remove_writer(descriptor)
            self._connection.close()

    def _flush_queue(self) -> None:
        while self._queue:
            try:
                is_full = next(self._queue[0], None)
            except OSError:
                self._loop.call_soon(self._report_close)
                return
            if is_full is None:
                self._queue.popleft()
            elif is_full:
                self._loop.add_writer(self._connection.fileno(), self._resume_writing)
                return
            else:
                self._loop.call_soon(self._flush_queue)
                return

    def _resume_writing(self) -> None:
        self._loop.remove_writer(self._connection.fileno())
        self._flush_queue()

    def _read_message(self) -> None:
        try:
            buffers, _ = receive_message(self._connection, defers_release=True)
        except BlockingIOError:
            return
        except (EOFError, OSError, IndexError, TypeError, ValueError):
            self._report_close()
            return
        self._on_message(buffers)

    def _report_close(self) -> None:
        if self._connection.fileno() >= 0:
            self.close()
            self._on_close()
