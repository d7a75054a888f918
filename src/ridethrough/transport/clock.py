"""Fleet time: the median of the workers' wall clocks, as a process learns it from the placers. Performs no I/O.

A round trip bounds the difference between two monotonic clocks, and every offset here is such a pair of bounds. So a
delayed message widens an estimate but never biases it. A process uses its host's wall clock while that lies within the
bounds of fleet time, and otherwise extrapolates with its monotonic clock.
"""

import logging
import math
from dataclasses import dataclass
from itertools import islice
from statistics import median_low

from ridethrough.transport.messages import Bounds, Message, TimeReply, TimeRequest
from ridethrough.transport.node import Instant, Link, Node

logger = logging.getLogger(__name__)

CLOCK_TOLERANCE = 0.02
MAX_CLOCK_ERROR = 0.4  # a host clock that is further from fleet time is reported
SYNCHRONIZATION_INTERVAL = 20.0
# After a round trip above MAX_PRECISE_ROUND_TRIP. It doubles, or a fleet's retries would keep a busy placer slow.
RETRY_INTERVAL = 1.0
MAX_PRECISE_ROUND_TRIP = 0.1
MAX_MEDIAN_COUNT = 64  # of the latest links; a client has one to each placer for each of its pipelines


def measure_distance(value: float, bounds: Bounds) -> float:
    """Return how far `value` is above `bounds`, negative if below them, or 0 if within them."""
    return value - min(max(value, bounds[0]), bounds[1])


@dataclass(slots=True)
class _Source:
    next_request_time: float = -math.inf
    retry_interval: float = RETRY_INTERVAL
    is_answered: bool = True
    skew: Bounds | None = None  # the placer's monotonic clock minus this one
    fleet_offset: Bounds | None = None  # fleet time minus this monotonic clock
    reported_offset: Bounds | None = None  # the last `TimeRequest.host_offset`


class FleetClock:
    """An *offset* is a wall clock minus a monotonic clock."""

    def __init__(self) -> None:
        self.is_synchronized = False  # whether a placer has ever supplied fleet time
        self.host_error = 0.0  # the host's wall clock minus fleet time, or 0 while that clock is used
        self._sources: dict[Link, _Source] = {}
        self._answered_links: list[Link] = []  # since the last call of `advance`
        self._bounds: Bounds | None = None  # of fleet time's offset
        self._host_offset = self._reported_host_offset = self._trusted_offset = math.inf
        self._next_request_time = math.inf

    def convert_time(self, host_time: Instant) -> Instant:
        self._host_offset = offset = host_time.wall - host_time.monotonic
        bounds = self._bounds = self._bounds or (offset, offset)
        if bounds[0] - CLOCK_TOLERANCE <= offset <= bounds[1] + CLOCK_TOLERANCE:
            self._trusted_offset, self.host_error = offset, 0.0
            return host_time
        if abs(measure_distance(self._trusted_offset, bounds)) > CLOCK_TOLERANCE:
            self._trusted_offset = (bounds[0] + bounds[1]) / 2
        previous_error, self.host_error = self.host_error, offset - self._trusted_offset
        if abs(previous_error) <= MAX_CLOCK_ERROR < abs(self.host_error):
            logger.warning("this host's clock is %+.3f s from fleet time, which is used instead", self.host_error)
        return Instant(host_time.monotonic, host_time.monotonic + self._trusted_offset)

    def add_link(self, link: Link, now: float) -> None:
        """Follow the placer on the new `link`. The reply precedes whatever the node requests on that link."""
        self._sources[link] = _Source()
        self._send_request(link, now)

    def remove_link(self, link: Link) -> None:
        self._sources.pop(link, None)

    def record_reply(self, link: Link, reply: TimeReply, now: float) -> None:
        if (source := self._sources.get(link)) is None:
            return
        if reply.request_time is not None:
            low, high = reply.placer_time - now, reply.placer_time - reply.request_time
            if source.skew is not None and low <= source.skew[1] and source.skew[0] <= high:  # otherwise they drifted
                low, high = max(low, source.skew[0]), min(high, source.skew[1])
            source.skew, source.is_answered = (low, high), True
            if high - low > MAX_PRECISE_ROUND_TRIP:
                source.next_request_time = now + source.retry_interval
                source.retry_interval = min(2 * source.retry_interval, SYNCHRONIZATION_INTERVAL)
            else:
                source.retry_interval = RETRY_INTERVAL
            self._next_request_time = min(self._next_request_time, source.next_request_time)
            self._answered_links.append(link)
        if source.skew is not None and reply.fleet_offset is not None:
            source.fleet_offset = (reply.fleet_offset[0] + source.skew[0], reply.fleet_offset[1] + source.skew[1])
            self._sources[link] = self._sources.pop(link)
            latest = islice(reversed(self._sources.values()), MAX_MEDIAN_COUNT)
            offsets = [item.fleet_offset for item in latest if item.fleet_offset is not None]
            self.set_fleet_offset((median_low(low for low, _ in offsets), median_low(high for _, high in offsets)))

    def set_fleet_offset(self, bounds: Bounds) -> None:
        self._bounds, self.is_synchronized = bounds, True

    def advance(self, now: float) -> float:
        """Send the requests that are due, or that report a change of the host's clock. Return the next one's time."""
        while self._answered_links:
            source = self._sources.get(link := self._answered_links.pop(0))
            if source is not None and source.is_answered and self._is_report_stale(source):
                self._send_request(link, now)
        if now >= self._next_request_time or abs(self._host_offset - self._reported_host_offset) > CLOCK_TOLERANCE:
            self._reported_host_offset, self._next_request_time = self._host_offset, math.inf
            for link, source in self._sources.items():
                if now >= source.next_request_time or (source.is_answered and self._is_report_stale(source)):
                    self._send_request(link, now)
                self._next_request_time = min(self._next_request_time, source.next_request_time)
        return self._next_request_time

    def _compute_report(self, source: _Source) -> Bounds | None:
        return source.skew and (self._host_offset - source.skew[1], self._host_offset - source.skew[0])

    def _is_report_stale(self, source: _Source) -> bool:
        report, previous = self._compute_report(source), source.reported_offset
        return report is not None and (previous is None or math.dist(report, previous) > CLOCK_TOLERANCE)

    def _send_request(self, link: Link, now: float) -> None:
        source = self._sources[link]
        if not source.is_answered:
            source.fleet_offset = None
        source.reported_offset, source.is_answered = self._compute_report(source), False
        source.next_request_time = now + SYNCHRONIZATION_INTERVAL
        self._next_request_time = min(self._next_request_time, source.next_request_time)
        link.send(TimeRequest(now, source.reported_offset))


class SynchronizedNode:
    """Receives the host's time from a driver, and passes fleet time to `node`."""

    def __init__(self, node: Node, clock: FleetClock) -> None:
        self._node = node
        self._clock = clock

    def handle_message(self, link: Link, message: Message, now: Instant) -> None:
        if type(message) is TimeReply:
            self._clock.record_reply(link, message, now.monotonic)
        else:
            self._node.handle_message(link, message, self._clock.convert_time(now))

    def handle_close(self, link: Link, now: Instant) -> None:
        self._clock.remove_link(link)
        self._node.handle_close(link, self._clock.convert_time(now))

    def advance(self, now: Instant) -> float:
        return min(self._node.advance(self._clock.convert_time(now)), self._clock.advance(now.monotonic))
