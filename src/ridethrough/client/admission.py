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
LOSS_TIMEOUT = 1.5  # after a timeout; the acknowledgement then counts as lost
LIMIT_DURATION = 5.0  # after the last timeout or dropped source
IDLE_TIMEOUT = 0.1  # without an acknowledgement
RESTART_LIMIT_BYTES = 2 << 20  # the highest limit that an idle link keeps in an overload
SLOW_INCREASE_DIVISOR = 8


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
    timed_out: deque[_SentBatch] = field(default_factory=deque)  # still in flight, ahead of `in_flight`

    def count_unacknowledged_bytes(self) -> int:
        return sum(sent.byte_count for sent in (*self.timed_out, *self.in_flight))

    def set_limit(self, byte_count: int) -> None:
        self.limit_bytes = max(byte_count, MIN_ACKNOWLEDGED_BYTES)


class AdmissionControl:
    def __init__(self) -> None:
        self._destinations: defaultdict[str, _Destination] = defaultdict(_Destination)
        self._last_drop_time = self._overload_end_time = -math.inf

    def advance(self, now: float) -> float:
        """Expire the unacknowledged batches, and return the time of the next call."""
        next_time = math.inf
        for destination in self._destinations.values():
            while destination.in_flight and (expiry_time := destination.in_flight[0].expiry_time) <= now:
                is_limited = self._is_limited(destination, now)
                if not (is_limited and destination.timed_out) and now < expiry_time + MAX_TIMEOUT_LATENESS:
                    divisor = 2 if is_limited else 1  # one timeout may be a network stall
                    destination.set_limit(destination.count_unacknowledged_bytes() // divisor)
                    destination.limit_end_time = now + LIMIT_DURATION
                destination.timed_out.append(destination.in_flight.popleft())
            while destination.timed_out and destination.timed_out[0].expiry_time + LOSS_TIMEOUT <= now:
                destination.timed_out.popleft()
                destination.set_limit(MIN_ACKNOWLEDGED_BYTES)
            if destination.in_flight:
                next_time = min(next_time, destination.in_flight[0].expiry_time)
        return next_time

    def compute_available_bytes(self, address: str, now: float) -> float:
        """Return how much may be sent to `address`: either 0, or enough to be acknowledged."""
        destination = self._destinations[address]
        if not self._is_limited(destination, now):
            destination.limit_bytes = RESTART_LIMIT_BYTES
            return math.inf
        if destination.acknowledged_time + IDLE_TIMEOUT < now < self._overload_end_time and not destination.in_flight:
            destination.limit_bytes = min(destination.limit_bytes, RESTART_LIMIT_BYTES)
        available = destination.limit_bytes - destination.count_unacknowledged_bytes()
        return available if available >= MIN_ACKNOWLEDGED_BYTES else 0

    def record_batch(self, address: str, window: int, byte_count: int, deadline_ms: int, now: float) -> None:
        timeout = ACKNOWLEDGEMENT_TIMEOUT_SHARE * deadline_ms / 1000
        self._destinations[address].in_flight.append(_SentBatch(window, byte_count, timeout, now + timeout))

    def record_acknowledgement(self, address: str, acknowledgement: BatchAcknowledgement, now: float) -> None:
        if (destination := self._destinations.get(address)) is None:
            return
        destination.acknowledged_time = now
        batches = destination.timed_out or destination.in_flight
        sent = batches.popleft() if batches and batches[0].window == acknowledgement.window else None
        if not self._is_limited(destination, now):
            return
        if acknowledgement.timer_delay > MAX_TIMER_DELAY:
            destination.set_limit(min(destination.limit_bytes, RESTART_LIMIT_BYTES) // 2)
            self._overload_end_time = self._last_drop_time + LIMIT_DURATION
        elif sent is not None and now < sent.expiry_time:
            can_double = now < sent.expiry_time - sent.timeout / 2  # without a timeout
            destination.limit_bytes += sent.byte_count if can_double else sent.byte_count // SLOW_INCREASE_DIVISOR

    def record_drop(self, address: str, now: float) -> None:
        self._last_drop_time, self._destinations[address].limit_end_time = now, now + LIMIT_DURATION

    def remove_destination(self, address: str) -> None:
        self._destinations.pop(address, None)

    def _is_limited(self, destination: _Destination, now: float) -> bool:
        return now < max(destination.limit_end_time, self._overload_end_time)
