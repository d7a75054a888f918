"""The relay role: summarizes a cluster's heartbeats for the placers. Performs no I/O."""

import math

from ridethrough.model.epoch import CauseKind, Epoch
from ridethrough.model.epoch.placement import MIN_REPORT_INTERVAL
from ridethrough.transport.messages import ACTIVATION_PERIOD, Heartbeat, Recall, RelayReport
from ridethrough.transport.node import Instant, Link, Network
from ridethrough.transport.pool import LinkPool
from ridethrough.worker.heartbeat_timer import DELAY_TOLERANCE, HeartbeatTimer
from ridethrough.worker.relay_monitor import RelayMonitor, select_targets

MIN_TOLERANCE_SHARE = 0.4  # of a member's heartbeat interval; a miss only makes the placers probe
REPORT_PHASE_COUNT = 32  # reports that arrive together share a wake-up, but a thousand would delay a detection
# An administrator waits for the relays to confirm these epochs. After others, reports would only delay the activation.
_CONFIRMED_CAUSES = (CauseKind.REQUEST, CauseKind.RESTORE)


class Relay:
    """It reports periodically. In a monitored fleet that is rare, so it also reports each change.

    TCP keeps delivering the reports of a cluster that can send but not receive. So a relay asks for acknowledgements,
    and names no worker while it hears no placer that has a majority.
    """

    def __init__(self, incarnation: int, network: Network, placer_links: LinkPool) -> None:
        self.next_check_time = math.inf  # infinite unless this worker is a relay
        self.is_monitored = False  # it is a relay, in a fleet whose relays monitor each other
        self.monitor = RelayMonitor(incarnation, network)
        self._incarnation = incarnation
        self._placer_links = placer_links
        self._epoch = self._placement_number = 0
        self._placement_time = self._change_time = -math.inf  # the second is that of the last report of a change
        self._interval = self._next_report_time = self._target_time = math.inf
        self._position: tuple[Epoch, int] | None = None  # for which it selects its targets at `_target_time`
        self._incarnations: tuple[int, ...] = ()  # of the last report
        self._members: dict[Link, HeartbeatTimer] = {}
        self._placer_link: Link | None = None  # on which a placer was last heard; None once every placer is asked
        self._request_time = -math.inf
        self._is_acknowledged, self._is_isolated = True, False
        self._timeout = math.inf  # until the first acknowledgement

    def set_epoch(self, epoch: Epoch, slot: int | None, now: Instant) -> None:
        """Start or stop reporting. `slot` is this worker's."""
        is_relay, was_monitored = slot is not None and slot in epoch.relay_slots, self.is_monitored
        self._epoch, self._interval = epoch.number, epoch.report_interval
        self.is_monitored = is_relay and self._interval > MIN_REPORT_INTERVAL
        self.next_check_time = now.monotonic if is_relay else math.inf
        if epoch.cause_kind in _CONFIRMED_CAUSES or not (was_monitored and self.is_monitored):
            self._next_report_time = self.next_check_time
        if slot is None or not self.is_monitored:
            self._position, self._target_time, self._placement_time = None, math.inf, -math.inf
            self.monitor.set_targets({}, now.monotonic)
        elif epoch.placement.number != self._placement_number:
            self._position, self._placement_time = (epoch, slot), now.monotonic
            delay = ACTIVATION_PERIOD if epoch.detected_ms else 0.0  # handshakes would compete with a repair
            self._target_time = min(self._target_time, now.monotonic + delay)
        self._placement_number = epoch.placement.number

    def record_heartbeat(self, link: Link, heartbeat: Heartbeat, now: Instant) -> None:
        if (address := self.monitor.links.get_address(link)) is not None:
            self.monitor.record_heartbeat(address, heartbeat, now.monotonic)
        else:
            if (timer := self._members.get(link)) is None:
                timer = self._members[link] = HeartbeatTimer(heartbeat.incarnation)
            is_adaptive = self.is_monitored  # otherwise an omission costs no report
            timer.record_heartbeat(heartbeat, MIN_TOLERANCE_SHARE * heartbeat.interval, is_adaptive, now.monotonic)
        if self.is_monitored:  # which moves the timer, so that it does not fire
            self.next_check_time = now.monotonic

    def get_incarnation(self, link: Link) -> int | None:
        return self._members[link].incarnation if link in self._members else None

    def handle_close(self, link: Link, now: float) -> None:
        if link is self._placer_link:
            self._placer_link, self._request_time = None, now
        is_watched = self.monitor.handle_close(link, now) | (self._members.pop(link, None) is not None)
        if is_watched and self.next_check_time < math.inf:
            self.next_check_time = now

    def record_acknowledgement(self, link: Link) -> None:
        self._timeout, self._is_isolated = 2 * DELAY_TOLERANCE, False
        if not self._is_acknowledged:  # the first to answer is the nearest
            self._placer_link, self._is_acknowledged = link, True

    def repeat_report(self, link: Link) -> None:
        """For a placer that may have none: it has just connected, or has discarded it after an accusation."""
        if self.is_monitored and self._placer_links.get_address(link):
            link.send(RelayReport(self._epoch, self._incarnations))

    def forward_recall(self, recall: Recall) -> None:
        for link in self._members:
            link.send(recall)

    def send_final_report(self, epoch: int) -> None:
        """A removed cluster's relay reports once more, so that the removal can be acknowledged."""
        if self.next_check_time < math.inf:
            self._placer_links.broadcast(RelayReport(epoch, self._incarnations))

    def advance(self, now: Instant) -> float:
        if now.monotonic < self.next_check_time:
            return self.next_check_time
        if self._position is not None and now.monotonic >= self._target_time:
            self._select_targets(*self._position, now.monotonic)
        is_due = now.monotonic >= self._next_report_time or not self.is_monitored
        is_request_due = is_due and self._update_request(now.monotonic)
        deadlines = {timer.incarnation: timer.get_deadline(self._placement_time) for timer in self._members.values()}
        members = [incarnation for incarnation, deadline in deadlines.items() if deadline > now.monotonic]
        incarnations = () if self._is_isolated else (self._incarnation, *members)
        accusations = self.monitor.collect_accusations(is_due, self._placement_time, now.monotonic)
        change_time = math.inf if incarnations == self._incarnations else self._change_time + MIN_REPORT_INTERVAL
        if is_due:
            phase = self._incarnation % REPORT_PHASE_COUNT / REPORT_PHASE_COUNT if self.is_monitored else 0.0
            self._next_report_time = now.find_next_multiple(self._interval, phase * self._interval)
        if is_due or accusations or now.monotonic >= change_time:
            self._change_time = self._change_time if change_time == math.inf else now.monotonic
            self._incarnations, change_time = incarnations, math.inf
            late = tuple(timer.incarnation for timer in self._members.values() if timer.is_late)
            for link in self._placer_links.list_links():
                needs_acknowledgement = is_request_due and self._placer_link in (None, link)
                link.send(RelayReport(self._epoch, incarnations, accusations, needs_acknowledgement, late))
        self.next_check_time = self._next_report_time
        if self.is_monitored:
            times = self._target_time, change_time, self.monitor.find_deadline(self._placement_time)
            self.next_check_time = min(self._next_report_time, *times, *map(deadlines.__getitem__, members))
        return self.next_check_time

    def _select_targets(self, epoch: Epoch, slot: int, now: float) -> None:
        self._position, self._target_time = None, math.inf
        slots = select_targets(epoch, slot)
        self.monitor.set_targets({epoch.get_address(key): epoch.incarnations.item(key) for key in slots}, now)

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
