"""Flow control from a producer to its workers. Performs no I/O and reads no clock.

A worker reads all of its connections concurrently. Given more than it can process, it would complete no batch by the
deadline, and would answer probes late. So workers acknowledge large batches, and the producer limits the bytes in
flight to each. A prompt acknowledgement raises the limit, and a delayed one halves it.
"""

import math
from collections import defaultdict, deque
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray, compute_offsets
from ridethrough.transport.messages import MIN_ACKNOWLEDGED_BYTES

INITIAL_LIMIT_BYTES = 2 << 20
IDLE_TIMEOUT = 0.1  # without an acknowledgement; afterwards a higher limit than the initial one is outdated
MAX_QUEUEING_DELAY = 0.025  # of an acknowledgement, beyond the link's shortest round trip
# After a delay this long, windows start with the lowest limit for a period, also on the links that an epoch adds.
OVERLOAD_DELAY = 0.1
OVERLOAD_PERIOD = 5.0
POLL_INTERVAL = 0.008  # while a batch is in flight; a much longer gap is a stall of this process, not of a worker


def select_sources(sizes: IntArray, values: FloatArray, byte_count: int) -> BoolArray:
    """Mark the sources with the most value per byte, until their `sizes` reach `byte_count`."""
    order = np.argsort(-values / np.maximum(sizes, 1), kind="stable")
    is_selected = np.empty(len(sizes), dtype=np.bool_)
    is_selected[order] = compute_offsets(sizes[order])[:-1] < byte_count
    return is_selected


class _SentBatch(NamedTuple):
    window: int
    byte_count: int
    sent_time: float
    stalled_seconds: float  # of this process, in all, by `sent_time`
    expiry_time: float


@dataclass(slots=True)
class _Destination:
    limit_bytes: int = INITIAL_LIMIT_BYTES
    min_round_trip: float = math.inf
    acknowledged_time: float = -math.inf
    in_flight: deque[_SentBatch] = field(default_factory=deque)

    def decrease_limit(self) -> None:
        self.limit_bytes = max(self.limit_bytes // 2, MIN_ACKNOWLEDGED_BYTES)


class AdmissionControl:
    def __init__(self) -> None:
        self._destinations: defaultdict[str, _Destination] = defaultdict(_Destination)
        self._overload_end_time = -math.inf
        self._poll_time = math.inf
        self._stalled_seconds = 0.0

    def advance(self, now: float) -> float:
        """Return the time of the next call."""
        self._record_poll(now)
        newest = (item.in_flight[-1] for item in self._destinations.values() if item.in_flight)
        return now + POLL_INTERVAL if any(sent.expiry_time > now for sent in newest) else math.inf

    def compute_available_bytes(self, address: str, now: float) -> int:
        """Return how much may be sent to `address`: either 0, or enough to be acknowledged."""
        destination = self._destinations[address]
        while destination.in_flight and destination.in_flight[0].expiry_time <= now:
            destination.in_flight.popleft()
            destination.decrease_limit()
        if now > destination.acknowledged_time + IDLE_TIMEOUT and not destination.in_flight:
            max_bytes = MIN_ACKNOWLEDGED_BYTES if now < self._overload_end_time else INITIAL_LIMIT_BYTES
            destination.limit_bytes = min(destination.limit_bytes, max_bytes)
        available = destination.limit_bytes - sum(sent.byte_count for sent in destination.in_flight)
        return available if available >= MIN_ACKNOWLEDGED_BYTES else 0

    def record_batch(self, address: str, window: int, byte_count: int, timeout: float, now: float) -> None:
        """After `timeout` the batch no longer counts as in flight, because its acknowledgement may be lost."""
        self._record_poll(now)
        sent = _SentBatch(window, byte_count, now, self._stalled_seconds, now + timeout)
        self._destinations[address].in_flight.append(sent)

    def record_acknowledgement(self, address: str, window: int, now: float) -> None:
        destination = self._destinations.get(address)
        if destination is None or not destination.in_flight or destination.in_flight[0].window != window:
            return
        sent = destination.in_flight.popleft()
        round_trip, destination.acknowledged_time = now - sent.sent_time, now
        destination.min_round_trip = min(destination.min_round_trip, round_trip)
        self._record_poll(now)
        queueing_delay = round_trip - destination.min_round_trip - (self._stalled_seconds - sent.stalled_seconds)
        if queueing_delay > OVERLOAD_DELAY:
            self._overload_end_time = now + OVERLOAD_PERIOD
        if queueing_delay > MAX_QUEUEING_DELAY:
            destination.decrease_limit()
        else:
            destination.limit_bytes += sent.byte_count

    def remove_destination(self, address: str) -> None:
        self._destinations.pop(address, None)

    def _record_poll(self, now: float) -> None:
        self._stalled_seconds += max(now - self._poll_time - 2 * POLL_INTERVAL, 0)
        self._poll_time = now
