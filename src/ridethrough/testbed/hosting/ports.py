"""Loopback ports that stay reserved for one testbed while the nodes that use them are down."""

import random
import socket
from collections.abc import Iterator
from pathlib import Path

from ridethrough.model.errors import RidethroughError

LOOPBACK_HOST = "127.0.0.1"
_BLOCK_SIZE = 32
_PORT_RANGE = range(10_240, 65_536, _BLOCK_SIZE)


class PortAllocator:
    """Allocates ports outside the kernel's ephemeral range, so that no outgoing connection can occupy one.

    Each block of ports is locked against other testbeds by an abstract Unix socket in `locks`, which the kernel
    releases when its last descriptor closes. The search starts at the block of `preferred_port`.
    """

    def __init__(self, preferred_port: int | None = None) -> None:
        self.locks: list[socket.socket] = []
        low, high = map(int, Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split())
        first_port = preferred_port or random.randrange(_PORT_RANGE.start, max(low, _PORT_RANGE.start + 1))
        # Ephemeral blocks come last; they are needed where that range spans almost every port.
        blocks = sorted(
            _PORT_RANGE, key=lambda start: (low - _BLOCK_SIZE < start <= high, start + _BLOCK_SIZE <= first_port)
        )
        self._ports = self._generate_ports(blocks)

    def allocate_port(self) -> int:
        port = next(self._ports, None)
        if port is None:
            raise RidethroughError("no loopback port is free; reduce --workers-per-cluster")
        return port

    def close(self) -> None:
        for lock in self.locks:
            lock.close()

    def _generate_ports(self, blocks: list[int]) -> Iterator[int]:
        for start in blocks:
            lock = socket.socket(socket.AF_UNIX)
            try:
                lock.bind(f"\0ridethrough-ports-{start}")
            except OSError:
                lock.close()
                continue
            self.locks.append(lock)
            yield from filter(_is_free, range(start, start + _BLOCK_SIZE))


def _is_free(port: int) -> bool:
    with socket.socket() as probe:
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            probe.bind((LOOPBACK_HOST, port))
        except OSError:
            return False
    return True
