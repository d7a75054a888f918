"""Passes a producer's frames to its endpoint, as far as each worker keeps up. Performs no I/O and reads no clock.

A frame waits while its worker has too many bytes unacknowledged, and is dropped once it is due. An *optional* frame
replays raw readings that a running worker has or is receiving. It waits until its new worker has acknowledged
everything else, and until little is in flight to the others, whose links share the producer's uplink.
"""

import heapq
import itertools
import math
from collections import deque

from ridethrough.transport.delivery.endpoint import Endpoint
from ridethrough.transport.messages import RowFrame

MAX_UNACKNOWLEDGED_BYTES = 8 << 20  # to one worker
MAX_OPTIONAL_BYTES = 256 << 10  # in flight to all workers, above which no optional frame is sent


class Outbox:
    """All times are monotonic."""

    def __init__(self, endpoint: Endpoint) -> None:
        self._endpoint = endpoint
        self._queues: dict[tuple[bool, str], deque[tuple[RowFrame, float]]] = {}  # by `is_optional` and address
        self._scheduled: list[tuple[float, int, tuple[bool, str], RowFrame, float]] = []  # a heap by send time
        self._sequence = itertools.count()
        self._bytes_in_flight = 0  # valid during `advance`

    def send_frame(self, address: str, frame: RowFrame, now: float, expiry: float) -> None:
        if (False, address) in self._queues or not self._has_capacity(address, False):
            self._queues.setdefault((False, address), deque()).append((frame, expiry))
        else:
            self._transmit_frame(address, frame, now, expiry)

    def schedule_frame(self, address: str, frame: RowFrame, send_time: float, expiry: float, is_optional: bool) -> None:
        heapq.heappush(self._scheduled, (send_time, next(self._sequence), (is_optional, address), frame, expiry))

    def advance(self, now: float) -> float:
        """Return the time of the next call, unless an acknowledgement arrives earlier."""
        while self._scheduled and self._scheduled[0][0] <= now:
            _, _, key, frame, expiry = heapq.heappop(self._scheduled)
            self._queues.setdefault(key, deque()).append((frame, expiry))
        if self._queues:
            self._bytes_in_flight = self._endpoint.count_bytes_in_flight()
            for (is_optional, address), queue in sorted(self._queues.items()):
                while queue and (queue[0][1] <= now or self._has_capacity(address, is_optional)):
                    frame, expiry = queue.popleft()
                    if expiry > now:
                        self._transmit_frame(address, frame, now, expiry)
            self._queues = {key: queue for key, queue in self._queues.items() if queue}
        if self._queues:
            self._endpoint.request_acknowledgements(now)
        return self._scheduled[0][0] if self._scheduled else math.inf

    def _has_capacity(self, address: str, is_optional: bool) -> bool:
        byte_count = self._endpoint.get_unacknowledged_bytes(address)
        if is_optional:
            return not byte_count and self._bytes_in_flight < MAX_OPTIONAL_BYTES
        return byte_count < MAX_UNACKNOWLEDGED_BYTES

    def _transmit_frame(self, address: str, frame: RowFrame, now: float, expiry: float) -> None:
        byte_count = len(frame.rows) + len(frame.entries) + len(frame.raw)
        self._bytes_in_flight += byte_count
        self._endpoint.send(address, frame, now, expiry, id(frame), byte_count)
