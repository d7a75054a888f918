"""Finds workers that answer probes but do not do their work. Performs no I/O and reads no clock."""

from collections import Counter
from collections.abc import Collection

from ridethrough.transport.messages import MAX_TIMER_DELAY
from ridethrough.transport.node import Link
from ridethrough.transport.pool import PING_TIMEOUT

REPORT_LIFETIME = 5.0
MAX_REPORT_AGE = 0.5  # of the newest report about a worker; a link that stays silent is reported again
MAX_OVERLOAD_AGE = 2.0  # an overloaded worker reports again after 1 s and one stall
EVICTION_INTERVAL = 1.0
OVERLOAD_CAUSE, SILENT_LINK_CAUSE = "overloaded", "silent data link"
QUARANTINE_DURATION = 15.0  # doubles for a worker that is evicted again within this time after its release
MAX_QUARANTINE_DURATION = 480.0
MAX_QUARANTINED_SHARE = 0.1  # beyond this the cause is shared, and evicting more would only overload the rest
OUTLIER_FACTOR = 8.0  # by which an evicted worker's timer delay exceeds that of every member outside that share
MAX_PRODUCER_TARGETS = 2  # a producer that finds more workers silent is itself cut off


def _compute_eviction_limit(member_count: int) -> float:
    return max(MAX_QUARANTINED_SHARE * member_count, 1)


class Quarantine:
    def __init__(self) -> None:
        self._link_reports: dict[
            tuple[int | Link, int], tuple[int, float]
        ] = {}  # count and time, by witness and target
        self._overload_reports: dict[int, float] = {}
        self._timer_delays: dict[int | None, tuple[float, float]] = {}  # each worker's latest, with its time
        self._release_times: dict[int, float] = {}
        self._recent_durations: dict[int, tuple[float, float]] = {}  # the last quarantine's duration and end
        self._next_eviction_time = self._suspension_end_time = 0.0
        self._outage_times: dict[int | Link, float] = {}  # when each worker was last known to be unreachable

    def record_silent_link(self, witness: int | Link, target: int, now: float) -> None:
        """`witness` is a worker's incarnation or a producer's link."""
        if now >= self._suspension_end_time and self._outage_times.keys().isdisjoint((witness, target)):
            count, _ = self._link_reports.get((witness, target), (0, now))
            self._link_reports[witness, target] = (count + 1, now)

    def suspend_link_reports(self, now: float) -> None:
        """Like `record_outage` for every worker, because this placer may have missed an outage."""
        self._link_reports, self._suspension_end_time = {}, now + PING_TIMEOUT

    def record_outage(self, incarnations: frozenset[int], now: float) -> None:
        """Discard the reports by and about `incarnations`, including those for pings that have been sent by now."""
        if incarnations:
            self._outage_times |= dict.fromkeys(incarnations, now)
            self._link_reports = {
                key: value for key, value in self._link_reports.items() if incarnations.isdisjoint(key)
            }

    def record_overload(self, incarnation: int, now: float) -> None:
        self._overload_reports[incarnation] = now

    def record_timer_delay(self, incarnation: int | None, delay: float, now: float) -> None:
        self._timer_delays[incarnation] = (delay, now)

    def record_epoch(self, cause: str, previous_members: frozenset[int], members: frozenset[int], now: float) -> None:
        """Every placer calls this for each epoch, so that a quarantine survives a leader change."""
        self.record_outage(previous_members ^ members, now)
        # An eviction removes one worker. With more, this placer has skipped epochs and cannot tell which one it was.
        if cause.startswith((OVERLOAD_CAUSE, SILENT_LINK_CAUSE)) and len(previous_members - members) == 1:
            for incarnation in previous_members - members:
                previous_duration, _ = self._recent_durations.get(incarnation, (0.0, now))
                duration = min(max(2 * previous_duration, QUARANTINE_DURATION), MAX_QUARANTINE_DURATION)
                self._release_times[incarnation] = now + duration
                self._recent_durations[incarnation] = (duration, now + duration)

    def is_overload_shared(self, member_count: int) -> bool:
        """Whether more workers run late than could be evicted."""
        return self._count_late_workers(MAX_TIMER_DELAY) > _compute_eviction_limit(member_count)

    def is_quarantined(self, incarnation: int) -> bool:
        return incarnation in self._release_times

    def remove_expired(self, now: float) -> None:
        oldest = now - REPORT_LIFETIME
        self._link_reports = {link: report for link, report in self._link_reports.items() if report[1] > oldest}
        self._overload_reports = {key: time for key, time in self._overload_reports.items() if time > oldest}
        self._timer_delays = {key: report for key, report in self._timer_delays.items() if report[1] > oldest}
        self._outage_times = {key: time for key, time in self._outage_times.items() if time > now - PING_TIMEOUT}
        self._release_times = {
            key: time for key, time in self._release_times.items() if time > now or key in self._overload_reports
        }
        self._recent_durations = {
            key: value for key, value in self._recent_durations.items() if value[1] + QUARANTINE_DURATION > now
        }

    def select_eviction(self, members: Collection[int], now: float) -> tuple[int, str] | None:
        """Return at most one member to evict, with the cause. Its quarantine starts with the epoch that removes it."""
        limit = _compute_eviction_limit(len(members))
        if now < self._next_eviction_time or sum(key not in members for key in self._release_times) >= limit:
            return None
        overloaded = [incarnation for incarnation in self._overload_reports if incarnation in members]
        if len(overloaded) > limit:
            return None
        min_report_time = max(now - MAX_OVERLOAD_AGE, self._next_eviction_time - EVICTION_INTERVAL)
        overloaded = [key for key in overloaded if self._overload_reports[key] > min_report_time]
        min_delays = {incarnation: self._timer_delays[incarnation][0] / OUTLIER_FACTOR for incarnation in overloaded}
        overloaded = [key for key, min_delay in min_delays.items() if self._count_late_workers(min_delay) <= limit]
        incarnation = overloaded[0] if overloaded else self._find_unreachable(members, now)
        if incarnation is None:
            return None
        self._next_eviction_time = now + EVICTION_INTERVAL
        return incarnation, OVERLOAD_CAUSE if overloaded else SILENT_LINK_CAUSE

    def _count_late_workers(self, min_delay: float) -> int:
        return sum(delay >= min_delay for delay, _ in self._timer_delays.values())

    def _find_unreachable(self, members: Collection[int], now: float) -> int | None:
        """Return the member at the most silent links, if there are several or one was reported twice."""
        target_counts = Counter(witness for witness, _ in self._link_reports)
        scores: Counter[int] = Counter()
        report_times: dict[int | Link, float] = {}  # of the newest report about each
        for (witness, target), (count, time) in self._link_reports.items():
            if target not in members:
                continue
            for key in (witness, target):
                report_times[key] = max(report_times.get(key, time), time)
            if isinstance(witness, int):
                if witness in members:
                    scores.update({witness: min(count, 2), target: min(count, 2)})
            elif target_counts[witness] <= MAX_PRODUCER_TARGETS:
                scores[target] += min(count, 2)
        if max(scores.values(), default=0) < 2:
            return None
        ((incarnation, score),) = scores.most_common(1)
        # If two workers have reported each other once, a producer's report may yet show which of them is at fault.
        is_tied = score == 2 and any(
            scores[other] == 2 and {(incarnation, other), (other, incarnation)} <= self._link_reports.keys()
            for other in scores
        )
        return None if is_tied or now - report_times[incarnation] > MAX_REPORT_AGE else incarnation
