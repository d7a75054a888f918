"""The relay role: summarizes a cluster's heartbeats for the placers. Performs no I/O."""

import math
from collections.abc import Iterable

from ridethrough.transport.messages import Heartbeat, RelayReport
from ridethrough.transport.node import Instant, Link

# Omitting a worker from a report only makes the placers probe it, so this can be short.
HEARTBEAT_DELAY_TOLERANCE = 0.05
# TCP keeps delivering the reports of a cluster that can send but not receive. So a relay asks for acknowledgements, and
# names no worker while it hears no placer that has a majority.
ACKNOWLEDGEMENT_INTERVAL = 0.09  # each one wakes the relay, which costs as much as a report
ACKNOWLEDGEMENT_RETRY_INTERVAL = 0.04
ACKNOWLEDGEMENT_TIMEOUT = 0.09  # after it has asked every placer


class Relay:
    def __init__(self, incarnation: int) -> None:
        self.next_report_time = math.inf
        self._incarnation = incarnation
        self._interval = math.inf
        self._members: dict[Link, tuple[int, float]] = {}  # incarnation and heartbeat deadline
        self._placer_link: Link | None = None  # on which a placer was last heard; None once every placer is asked
        self._request_time = -math.inf
        self._is_acknowledged = True
        self._timeout = math.inf  # until the first acknowledgement

    def set_report_interval(self, interval: float, now: float) -> None:
        """Start reporting, or stop if `interval` is infinite."""
        self._interval = interval
        self.next_report_time = now if interval < math.inf else math.inf

    def record_heartbeat(self, link: Link, heartbeat: Heartbeat, now: Instant) -> None:
        self._members[link] = (heartbeat.incarnation, now.monotonic + heartbeat.interval + HEARTBEAT_DELAY_TOLERANCE)

    def get_incarnation(self, link: Link) -> int | None:
        return self._members[link][0] if link in self._members else None

    def handle_close(self, link: Link, now: float) -> None:
        if link is self._placer_link:
            self._placer_link, self._request_time = None, now
        if self._members.pop(link, None) is not None and self._interval < math.inf:
            self.next_report_time = now

    def record_acknowledgement(self, link: Link) -> None:
        self._timeout = ACKNOWLEDGEMENT_TIMEOUT
        if not self._is_acknowledged:  # the first to answer is the nearest
            self._placer_link, self._is_acknowledged = link, True

    def send_report(self, placer_links: Iterable[Link], epoch: int, now: Instant) -> None:
        self.next_report_time = now.find_next_multiple(self._interval)
        age = now.monotonic - self._request_time
        is_isolated = not self._is_acknowledged and self._placer_link is None and age > self._timeout
        is_request_due = age >= (ACKNOWLEDGEMENT_INTERVAL if self._is_acknowledged else ACKNOWLEDGEMENT_RETRY_INTERVAL)
        if is_request_due and self._is_acknowledged:
            self._is_acknowledged, self._request_time = False, now.monotonic
        elif is_request_due and self._placer_link is not None:
            self._placer_link, self._request_time = None, now.monotonic
        members = [incarnation for incarnation, deadline in self._members.values() if deadline > now.monotonic]
        incarnations = () if is_isolated else (self._incarnation, *members)
        for link in placer_links:
            needs_acknowledgement = is_request_due and self._placer_link in (None, link)
            link.send(RelayReport(epoch, incarnations, needs_acknowledgement))
