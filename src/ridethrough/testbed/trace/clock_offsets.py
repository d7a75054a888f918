"""Measures the round trip to one host of a fleet, and the offset from its wall clock, by UDP."""

import asyncio
import contextlib
import socket
import struct
import threading
from collections.abc import Iterator

import msgspec

from ridethrough.testbed.load.sender import read_true_time

_TIMES = struct.Struct("<dd")  # the requester's and the server's; a reply is no larger than its request
_SAMPLE_COUNT = 12
_REPLY_TIMEOUT = 0.25


class ClockSample(msgspec.Struct, frozen=True):
    round_trip: float  # seconds. The error of `offset` is at most half of it.
    offset: float  # this host's wall clock minus the server's


@contextlib.contextmanager
def serve_time(host: str, port: int) -> Iterator[None]:
    """A thread answers, so that a busy event loop adds no delay to one direction."""

    def answer_requests() -> None:
        while not is_stopping.is_set():
            with contextlib.suppress(OSError, struct.error):
                request, address = server.recvfrom(_TIMES.size)
                server.sendto(_TIMES.pack(_TIMES.unpack(request)[0], read_true_time()), address)

    is_stopping = threading.Event()
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as server:
        server.bind((host, port))
        server.settimeout(_REPLY_TIMEOUT)
        thread = threading.Thread(target=answer_requests, daemon=True)
        thread.start()
        try:
            yield
        finally:
            is_stopping.set()
            thread.join()


async def measure_clock(host: str, port: int) -> ClockSample | None:
    """Return the sample with the shortest round trip, or None if `host` does not answer."""

    def collect_samples() -> Iterator[ClockSample]:
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as connection:
            connection.settimeout(_REPLY_TIMEOUT)
            for _ in range(_SAMPLE_COUNT):
                with contextlib.suppress(OSError, struct.error):
                    connection.sendto(_TIMES.pack(read_true_time(), 0), (host, port))
                    send_time, server_time = _TIMES.unpack(connection.recv(_TIMES.size))
                    receive_time = read_true_time()
                    yield ClockSample(receive_time - send_time, (send_time + receive_time) / 2 - server_time)

    samples = await asyncio.to_thread(list, collect_samples())
    return min(samples, key=lambda sample: sample.round_trip, default=None)
