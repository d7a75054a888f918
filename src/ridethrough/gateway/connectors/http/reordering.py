"""Restores the order of the operations that have waited at several gateways for a new primary. Reads no clock.

Each gateway sends its backlog when it gets the epoch, so the first backlog would seal the windows of the others.
"""

import math
from collections import deque
from collections.abc import Callable, Iterator

import numpy as np

from ridethrough.client.producer.reports import OutcomeArray
from ridethrough.gateway.connectors.http.operations import Operation
from ridethrough.model.arrays import IndexArray
from ridethrough.transport.node import Link

Reply = Callable[[OutcomeArray | None], None]  # None refuses the operation, which may have been applied nevertheless


def _find_typical_time(operation: Operation) -> float:
    return float(np.median(operation.timestamps)) if len(operation.timestamps) else operation.watermark_ns


class ReorderBuffer:
    def __init__(self) -> None:
        self.timeout_time = math.inf
        self._entries: deque[tuple[Operation, Reply]] = deque()
        self._epoch_number = self._peer_count = 0
        self._finished_peers: set[Link] = set()

    def wait_for_backlogs(self, epoch_number: int, peer_count: int, timeout_time: float) -> None:
        """A gateway may have failed too, or lag, so the wait ends at `timeout_time`."""
        self.timeout_time = timeout_time
        self._epoch_number, self._peer_count, self._finished_peers = epoch_number, peer_count, set()

    def record_backlog_end(self, peer: Link, epoch_number: int) -> None:
        if self.timeout_time < math.inf and epoch_number >= self._epoch_number:
            self._finished_peers.add(peer)

    def add_operation(self, operation: Operation, reply: Reply) -> None:
        self._entries.append((operation, reply))

    def take_operations(self, now: float, is_ready: Callable[[Operation], bool]) -> Iterator[tuple[Operation, Reply]]:
        """Yield them in order, until one is not ready."""
        if self.timeout_time < math.inf:
            if len(self._finished_peers) < self._peer_count and now < self.timeout_time:
                return
            self._entries = deque(sorted(self._entries, key=lambda entry: _find_typical_time(entry[0])))
            self._finished_peers.clear()
        self.timeout_time = math.inf
        while self._entries and is_ready(self._entries[0][0]):
            yield self._entries.popleft()

    @property
    def has_operations(self) -> bool:
        return bool(self._entries)

    def remap_metrics(self, new_indices: IndexArray) -> None:
        self._entries = deque((operation.remap_metrics(new_indices), reply) for operation, reply in self._entries)
