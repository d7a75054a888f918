"""The relay role: summarizes a cluster's heartbeats for the placers. Performs no I/O."""

import math
from collections import deque
from collections.abc import Iterable

from ridethrough.transport.messages import MAX_CLOCK_OFFSET, Heartbeat, Probe, RelayReport
from ridethrough.transport.node import Instant, Link

# Omitting a worker from a report only makes the placers probe it, so this can be short.
HEARTBEAT_DELAY_TOLERANCE = 0.05
# TCP keeps delivering the reports of a cluster that can send but not receive. So a relay asks for acknowledgements, and
# names no worker while it hears no placer that has a majority.
ACKNOWLEDGEMENT_INTERVAL = 0.04
ACKNOWLEDGEMENT_TIMEOUT = 0.09  # after it has asked every placer
# Many relays on a few cores can take most of the CPU time, so a relay whose timers run late reports less often. That
# delays the detection of a silent failure. See journal/cpu-starvation.md.
MIN_RELAYS_FOR_EXTENSION = 32  # the reports of fewer cannot be the cause
LATE_TIMER_DELAY = 0.006
TIMER_SAMPLE_COUNT = 32
EXTENDING_LATE_COUNT, RENEWING_LATE_COUNT = 12, 8  # of those samples
EXTENSION_PERIOD = 10.0
MAX_EXTENDED_INTERVAL = 0.125  # the worker's heartbeat interval, so that one timer serves both


class Relay:
    def __init__(self, incarnation: int) -> None:
        self.next_report_time = math.inf
        self.extra_interval = 0.0
        self._incarnation = incarnation
        self._interval = self._extended_interval = math.inf
        self._are_timers_late: deque[bool] = deque(maxlen=TIMER_SAMPLE_COUNT)
        self._extension_end_time = -math.inf
        self._fixed_interval_links: set[Link] = set()  # to placers that ignore `RelayReport.extra_interval`
        self._members: dict[Link, tuple[int, float]] = {}  # incarnation and heartbeat deadline
        self._placer_link: Link | None = None  # on which a placer was last heard; None once every placer is asked
        self._request_time = -math.inf
        self._is_acknowledged = True
        self._timeout = math.inf  # until the first acknowledgement

    def set_report_interval(self, interval: float, now: float, relay_count: int = 1) -> None:
        """Start reporting, or stop if `interval` is infinite."""
        self._interval = self._extended_interval = interval
        if relay_count >= MIN_RELAYS_FOR_EXTENSION:  # a multiple, so that all relays still wake together
            self._extended_interval *= max(int(MAX_EXTENDED_INTERVAL / interval), 1)
        self.next_report_time = now if interval < math.inf else math.inf

    def record_heartbeat(self, link: Link, heartbeat: Heartbeat, now: Instant) -> None:
        if abs(heartbeat.wall_time - now.wall) <= MAX_CLOCK_OFFSET:
            self._members[link] = (
                heartbeat.incarnation,
                now.monotonic + heartbeat.interval + HEARTBEAT_DELAY_TOLERANCE,
            )

    def record_probe(self, link: Link, probe: Probe) -> None:
        if not probe.accepts_extra_interval:
            self._fixed_interval_links.add(link)

    def handle_close(self, link: Link, now: float) -> None:
        self._fixed_interval_links.discard(link)
        if link is self._placer_link:
            self._placer_link, self._request_time = None, now
        if self._members.pop(link, None) is not None and self._interval < math.inf:
            self.next_report_time = now

    def record_acknowledgement(self, link: Link) -> None:
        self._timeout = ACKNOWLEDGEMENT_TIMEOUT
        if not self._is_acknowledged:  # the first to answer is the nearest
            self._placer_link, self._is_acknowledged = link, True

    def send_report(self, placer_links: Iterable[Link], epoch: int, now: Instant) -> None:
        self._are_timers_late.append(now.monotonic - self.next_report_time > LATE_TIMER_DELAY)
        min_late_count = RENEWING_LATE_COUNT if now.monotonic < self._extension_end_time else EXTENDING_LATE_COUNT
        if sum(self._are_timers_late) >= min_late_count:
            self._extension_end_time = now.monotonic + EXTENSION_PERIOD
        is_extended = now.monotonic < self._extension_end_time and not self._fixed_interval_links
        interval = self._extended_interval if is_extended else self._interval
        self.next_report_time, self.extra_interval = now.find_next_multiple(interval), interval - self._interval
        age = now.monotonic - self._request_time
        is_isolated = not self._is_acknowledged and self._placer_link is None and age > self._timeout
        is_request_due = age >= ACKNOWLEDGEMENT_INTERVAL + 1.5 * self.extra_interval  # every second report
        if is_request_due and self._is_acknowledged:
            self._is_acknowledged, self._request_time = False, now.monotonic
        elif is_request_due and self._placer_link is not None:
            self._placer_link, self._request_time = None, now.monotonic
        members = [incarnation for incarnation, deadline in self._members.values() if deadline > now.monotonic]
        incarnations = () if is_isolated else (self._incarnation, *members)
        for link in placer_links:
            needs_acknowledgement = is_request_due and self._placer_link in (None, link)
            link.send(RelayReport(epoch, now.wall, incarnations, needs_acknowledgement, self.extra_interval))
