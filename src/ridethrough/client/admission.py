"""Flow control from a producer to its workers. Performs no I/O and reads no clock.

A worker reads all of its connections concurrently. Given more than it can process, it would complete no batch by the
deadline, and would answer probes late. So workers acknowledge large batches. Once an acknowledgement times out, the
producer limits the bytes in flight to that worker. The limit halves while the worker reports that it runs late, and
doubles per round trip otherwise. It does not follow the round trip itself, which also varies with the network.
While sources are dropped and a worker runs late, every link is limited, because an epoch may move the load.
"""

import math
from collections import defaultdict, deque
from dataclasses import dataclass, field

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray, compute_offsets
from ridethrough.transport.messages import MAX_TIMER_DELAY, MIN_ACKNOWLEDGED_BYTES, BatchAcknowledgement

ACKNOWLEDGEMENT_TIMEOUT_SHARE = 0.5  # of the deadline
MAX_TIMEOUT_LATENESS = 0.1  # a timeout that is noticed later shows a stall of this process, not of the worker
LIMIT_DURATION = 5.0  # after a timeout, or after the last sign of an overload
IDLE_TIMEOUT = 0.1  # without an acknowledgement; afterwards a limit above RESTART_LIMIT_BYTES is outdated
RESTART_LIMIT_BYTES = 2 << 20


def select_sources(sizes: IntArray, values: FloatArray, byte_count: float) -> BoolArray:
    """Mark the sources with the most value per byte, until their `sizes` reach `byte_count`."""
    order = np.argsort(-values / np.maximum(sizes, 1), kind="stable")
    is_selected = np.empty(len(sizes), dtype=np.bool_)
    is_selected[order] = compute_offsets(sizes[order])[:-1] < byte_count
    return is_selected


@dataclass(slots=True)
class _SentBatch:
    window: int
    byte_count: int
    timeout: float
    expiry_time: float


@dataclass(slots=True)
class _Destination:
    limit_end_time: float = -math.inf
    limit_bytes: int = MIN_ACKNOWLEDGED_BYTES
    acknowledged_time: float = -math.inf
    in_flight: deque[_SentBatch] = field(default_factory=deque)

    def decrease_limit(self) -> None:
        self.limit_bytes = max(self.limit_bytes // 2, MIN_ACKNOWLEDGED_BYTES)


class AdmissionControl:
    def __init__(self) -> None:
        self.last_drop_time = -math.inf  # of a source that exceeded a limit; set by the caller
        self._destinations: defaultdict[str, _Destination] = defaultdict(_Destination)
        self._overload_end_time = -math.inf

    def advance(self, now: float) -> float:
        """Expire the unacknowledged batches, and return the time of the next call."""
        next_time = math.inf
        for destination in self._destinations.values():
            while destination.in_flight and destination.in_flight[0].expiry_time <= now:
                if now < destination.in_flight.popleft().expiry_time + MAX_TIMEOUT_LATENESS:
                    destination.limit_end_time = now + LIMIT_DURATION
                    destination.decrease_limit()
            if destination.in_flight:
                next_time = min(next_time, destination.in_flight[0].expiry_time)
        return next_time

    def compute_available_bytes(self, address: str, now: float) -> float:
        """Return how much may be sent to `address`: either 0, or enough to be acknowledged."""
        destination = self._destinations[address]
        if not self._is_limited(destination, now):
            destination.limit_bytes = RESTART_LIMIT_BYTES
            return math.inf
        if now > destination.acknowledged_time + IDLE_TIMEOUT and not destination.in_flight:
            destination.limit_bytes = min(destination.limit_bytes, RESTART_LIMIT_BYTES)
        available = destination.limit_bytes - sum(sent.byte_count for sent in destination.in_flight)
        return available if available >= MIN_ACKNOWLEDGED_BYTES else 0

    def record_batch(self, address: str, window: int, byte_count: int, deadline_ms: int, now: float) -> None:
        timeout = ACKNOWLEDGEMENT_TIMEOUT_SHARE * deadline_ms / 1000
        self._destinations[address].in_flight.append(_SentBatch(window, byte_count, timeout, now + timeout))

    def record_acknowledgement(self, address: str, acknowledgement: BatchAcknowledgement, now: float) -> None:
        if (destination := self._destinations.get(address)) is None:
            return
        destination.acknowledged_time = now
        is_expected = destination.in_flight and destination.in_flight[0].window == acknowledgement.window
        sent = destination.in_flight.popleft() if is_expected else None
        if not self._is_limited(destination, now):
            return
        if acknowledgement.timer_delay > MAX_TIMER_DELAY:
            destination.decrease_limit()
            self._overload_end_time = self.last_drop_time + LIMIT_DURATION
        elif sent is not None and now < sent.expiry_time - sent.timeout / 2:  # twice the bytes would not time out
            destination.limit_bytes += sent.byte_count

    def remove_destination(self, address: str) -> None:
        self._destinations.pop(address, None)

    def _is_limited(self, destination: _Destination, now: float) -> bool:
        return now < max(destination.limit_end_time, self._overload_end_time)
