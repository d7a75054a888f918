"""The relay role: summarizes a cluster's heartbeats for the placers. Performs no I/O."""

import math

from ridethrough.model.epoch import Epoch
from ridethrough.model.epoch.placement import MIN_REPORT_INTERVAL
from ridethrough.transport.messages import Heartbeat, RelayReport
from ridethrough.transport.node import Instant, Link, Network
from ridethrough.transport.pool import LinkPool
from ridethrough.worker.relay_monitor import RelayMonitor, assign_monitors

# A miss only makes the placers probe, so these are short.
HEARTBEAT_TIMEOUT_FACTOR = 1.4  # times its interval
DELAY_TOLERANCE = 0.045  # of an answer from a monitored relay or a placer


class Relay:
    """It looks for changes every MIN_REPORT_INTERVAL, and reports them at once. Otherwise it reports periodically.

    TCP keeps delivering the reports of a cluster that can send but not receive. So a relay asks for acknowledgements,
    and names no worker while it hears no placer that has a majority.
    """

    def __init__(self, incarnation: int, network: Network, placer_links: LinkPool) -> None:
        self.next_check_time = math.inf  # infinite unless this worker is a relay
        self.monitor = RelayMonitor(incarnation, network)
        self._incarnation = incarnation
        self._placer_links = placer_links
        self._epoch = 0
        self._interval = self._next_report_time = math.inf
        self._report = RelayReport(0, ())  # the last one
        self._members: dict[Link, tuple[int, float]] = {}  # incarnation and heartbeat deadline
        self._placer_link: Link | None = None  # on which a placer was last heard; None once every placer is asked
        self._request_time = -math.inf
        self._is_acknowledged, self._is_isolated = True, False
        self._timeout = math.inf  # until the first acknowledgement

    def set_epoch(self, epoch: Epoch, slot: int | None, now: Instant) -> None:
        """Start or stop reporting. `slot` is this worker's."""
        is_relay = slot is not None and slot in epoch.relay_slots
        self._epoch, self._interval = epoch.number, epoch.report_interval
        self.next_check_time = self._next_report_time = now.monotonic if is_relay else math.inf
        slots = assign_monitors(epoch).get(slot or 0, []) if is_relay and self._interval > MIN_REPORT_INTERVAL else []
        self.monitor.set_targets({epoch.get_address(key): epoch.incarnations.item(key) for key in slots}, now.monotonic)

    def record_heartbeat(self, link: Link, heartbeat: Heartbeat, now: Instant) -> None:
        self._members[link] = (heartbeat.incarnation, now.monotonic + heartbeat.interval * HEARTBEAT_TIMEOUT_FACTOR)

    def get_incarnation(self, link: Link) -> int | None:
        return self._members[link][0] if link in self._members else None

    def handle_close(self, link: Link, now: float) -> None:
        if link is self._placer_link:
            self._placer_link, self._request_time = None, now
        is_watched = self._members.pop(link, None) is not None or self.monitor.links.get_address(link) is not None
        self.monitor.handle_close(link, now)
        if is_watched and self.next_check_time < math.inf:
            self.next_check_time = now

    def record_acknowledgement(self, link: Link) -> None:
        self._timeout, self._is_isolated = 2 * DELAY_TOLERANCE, False
        if not self._is_acknowledged:  # the first to answer is the nearest
            self._placer_link, self._is_acknowledged = link, True

    def repeat_report(self, link: Link) -> None:
        """For a placer that may have none: it has just connected, or has discarded it after an accusation."""
        if self.next_check_time < math.inf and self._interval > MIN_REPORT_INTERVAL:
            link.send(self._report)

    def send_final_report(self, epoch: int) -> None:
        """A removed cluster's relay reports once more, so that the removal can be acknowledged."""
        if self.next_check_time < math.inf:
            self._placer_links.broadcast(RelayReport(epoch, self._report.incarnations))

    def advance(self, now: Instant) -> float:
        if now.monotonic < self.next_check_time:
            return self.next_check_time
        self.next_check_time = now.find_next_multiple(MIN_REPORT_INTERVAL)
        is_due = now.monotonic >= self._next_report_time or self._interval == MIN_REPORT_INTERVAL
        is_request_due = is_due and self._update_request(now.monotonic)
        members = [incarnation for incarnation, deadline in self._members.values() if deadline > now.monotonic]
        incarnations = () if self._is_isolated else (self._incarnation, *members)
        report = RelayReport(self._epoch, incarnations, self.monitor.probe_targets(DELAY_TOLERANCE, now.monotonic))
        if is_due:  # the phases differ, or a thousand reports would arrive together
            phase = self._incarnation % 1024 / 1024
            self._next_report_time = now.find_next_multiple(self._interval, phase * self._interval)
        if is_due or report != self._report:
            self._report = report
            for link in self._placer_links.list_links():
                needs_acknowledgement = is_request_due and self._placer_link in (None, link)
                link.send(RelayReport(report.epoch, report.incarnations, report.silent_relays, needs_acknowledgement))
        return self.next_check_time

    def _update_request(self, now: float) -> bool:
        """Return whether to ask for an acknowledgement: first the nearest placer, then all.

        Each one wakes this process, which costs as much as a report, so only every second report asks at first.
        """
        age = now - self._request_time
        self._is_isolated = not self._is_acknowledged and self._placer_link is None and age > self._timeout
        is_request_due = age >= (2 * DELAY_TOLERANCE if self._is_acknowledged else DELAY_TOLERANCE)
        if is_request_due and self._is_acknowledged:
            self._is_acknowledged, self._request_time = False, now
        elif is_request_due and self._placer_link is not None:
            self._placer_link, self._request_time = None, now
        return is_request_due
