"""Decides when agreed failures and joins become an epoch. Performs no I/O and reads no clock."""

import math
from collections.abc import Callable, Collection
from dataclasses import dataclass, field
from typing import NamedTuple

from ridethrough.model.decay import DecayingValue
from ridethrough.model.epoch import CauseKind, Evacuation, RunningReplicas
from ridethrough.model.placers import PlacerSet
from ridethrough.placer.detection.startup import RECONNECTION_PERIOD
from ridethrough.placer.detection.timeouts import HISTORY_HALF_LIFE
from ridethrough.placer.gateways.members import NO_GATEWAY_CHANGE, GatewayChange
from ridethrough.transport.messages import Register
from ridethrough.transport.node import Instant

FAILURE_QUIET_PERIOD = 0.012  # failures become one epoch although their links close several milliseconds apart
MAX_FAILURE_DELAY = 0.3  # while a silent cluster is undecided: an epoch for part of a domain has no prepared repair
MAX_WALL_FAILURE_DELAY = 2.0  # bounds that wait, because the observer clock of a stalling placer barely advances
# Thousands of failures take longer to arrive. An epoch for the first of them would delay the epoch for the rest.
LARGE_FLEET_SIZE = 1200
GROUP_DELAY_PER_WORKER = 25e-6  # beyond that size
GROUP_QUIET_SHARE = 0.15  # of that delay
# Every worker decodes every epoch. Unpaced, the epochs of a few false detections overload further workers.
EPOCH_INTERVAL_PER_WORKER = 80e-6
EPOCH_BURST_SIZE = 3  # a failure, its return and a rebalance
GROUP_FAILURE_SHARE = 0.01  # of the members; such a failure is not paced
MASS_FAILURE_DELAY = 3.0  # when most of the fleet looks dead, the observers are the likelier fault
JOIN_QUIET_PERIOD = 0.2  # workers that start together join in one epoch
MAX_JOIN_DELAY = 1.0  # while further workers keep arriving
JOIN_DELAY_PER_WORKER = 0.002  # in addition; about the time of its handshakes with five placers
# It doubles with each recent failure, which bounds the epochs of a flapping worker.
BASE_READMISSION_BACKOFF, MAX_READMISSION_BACKOFF = 0.5, 30.0

_Machine = tuple[str, int]  # cluster name and index


@dataclass(frozen=True)
class MembershipChange:
    failed: Collection[int] = ()
    joined: Collection[Register] = ()
    cause: CauseKind | str = CauseKind.FAILURE  # a string describes an admin request
    detected_ms: int | None = None
    is_prepared: bool = False  # `failed` is one of `State.prepared_failures`
    evacuations: Collection[Evacuation] = ()  # whose members are `failed`
    placers: PlacerSet | None = None  # if they change
    gateways: GatewayChange = NO_GATEWAY_CHANGE


@dataclass(slots=True)
class _FailureHistory:
    count: DecayingValue = field(default_factory=lambda: DecayingValue(HISTORY_HALF_LIFE))
    incarnation: int = 0


class _Detection(NamedTuple):
    time: Instant
    stall_seconds: float  # until then
    failed: frozenset[int]


@dataclass
class MembershipPolicy:
    _failed: frozenset[int] = frozenset()
    _detections: list[_Detection] = field(default_factory=list)  # of `_failed`, oldest first
    _stall_seconds: float = 0.0  # the sum of `record_stall`
    _wall_time: float = -math.inf  # of the last `update_failures`
    _next_epoch_time: float = -math.inf
    _mass_failure_time: float | None = None  # since which most members look dead, until the first of them returns
    _reconnection_time: float = -math.inf  # by which the others have then returned too
    _joined: frozenset[int] | None = None
    _admission_times: dict[Register, float] = field(default_factory=dict)
    _histories: dict[_Machine, _FailureHistory] = field(default_factory=dict)

    def record_removal(self, identity: Register, now: float) -> None:
        """Note that an epoch removed a worker. Every placer does so, so that its backoff survives a leader change."""
        history = self._histories.setdefault((identity.cluster, identity.index), _FailureHistory())
        history.count.add_amount(1, now)
        history.incarnation = identity.incarnation

    def was_removed(self, identity: Register) -> bool:
        history = self._histories.get((identity.cluster, identity.index))
        return history is not None and history.incarnation == identity.incarnation

    def record_epoch(self, member_count: int, now: float) -> None:
        interval = member_count * EPOCH_INTERVAL_PER_WORKER
        self._next_epoch_time = min(max(self._next_epoch_time, now - (EPOCH_BURST_SIZE - 1) * interval), now) + interval

    def record_stall(self, seconds: float) -> None:
        """Count `seconds`, which the observer clock has omitted, towards the waits after a mass failure."""
        self._stall_seconds += seconds

    def is_rate_limited(self, now: float) -> bool:
        """Whether only the failure of many workers may start an epoch at present."""
        return now < self._next_epoch_time

    def update_failures(self, failed: frozenset[int], now: Instant, members: frozenset[int] = frozenset()) -> None:
        self._wall_time = now.wall
        if failed is not self._failed and failed != self._failed:
            if self._mass_failure_time is not None and (removed := self._failed - failed):
                if not members.isdisjoint(removed):  # the others' backoff has grown with the outage
                    delay = min(2 * (now.monotonic - self._mass_failure_time), RECONNECTION_PERIOD)
                    self._reconnection_time = max(self._reconnection_time, now.monotonic + delay)
                self._mass_failure_time = None
            elif len(self._failed) <= max(len(members) / 2, 1) < len(failed):
                self._mass_failure_time = now.monotonic
            self._detections = [
                item._replace(failed=rest) for item in self._detections if (rest := item.failed & failed)
            ]
            if added := failed - self._failed:
                self._detections.append(_Detection(now, self._stall_seconds, added))
            self._failed = failed

    def update_joins(
        self, joined: frozenset[int], get_identity: Callable[[int], Register | None], is_urgent: bool, now: float
    ) -> None:
        if joined is not self._joined:
            identities = list(filter(None, map(get_identity, sorted(joined))))
            self._joined = joined if len(identities) == len(joined) else None
            self._admission_times = {
                identity: self._admission_times.get(identity) or now + self._compute_backoff(identity, is_urgent, now)
                for identity in identities
            }

    def select_failures(
        self, member_count: int, is_settled: bool, now: float, is_prepared: bool = False
    ) -> MembershipChange | str:
        """Return the repair, or why it is withheld. `is_settled` is False while the failure of a cluster is suspected.

        With `is_prepared`, the failures are exactly one domain with a prepared repair, so no further ones are awaited.
        """
        if not self._detections:
            return "a majority of placers, or a relay, still hears the workers"
        first, last = self._detections[0].time, self._detections[-1].time
        age = now - first.monotonic
        waited_seconds = age + self._stall_seconds - self._detections[0].stall_seconds
        unreplaced_count = len(self._failed) - len(self._admission_times)  # restarted workers wait for their slots
        if unreplaced_count > max(member_count / 2, 1) and waited_seconds < MASS_FAILURE_DELAY:
            return "most of the fleet looks dead, so the placers may be at fault"
        if now < self._reconnection_time and waited_seconds < MASS_FAILURE_DELAY + RECONNECTION_PERIOD:
            return "the workers are reconnecting after most of them looked dead"
        is_group = len(self._failed) >= GROUP_FAILURE_SHARE * member_count
        if not is_group and self.is_rate_limited(now):
            return "the rate of epochs is limited"
        group_delay = max(member_count - LARGE_FLEET_SIZE, 0) * GROUP_DELAY_PER_WORKER if is_group else 0.0
        is_quiet = now - last.monotonic >= FAILURE_QUIET_PERIOD + GROUP_QUIET_SHARE * group_delay
        overdue = age - MAX_FAILURE_DELAY - group_delay
        has_timed_out = overdue >= (0 if now - last.monotonic >= 2 * FAILURE_QUIET_PERIOD else MAX_FAILURE_DELAY)
        has_timed_out |= self._wall_time - first.wall >= MAX_WALL_FAILURE_DELAY + group_delay
        if not (has_timed_out or (is_settled and (is_quiet or is_prepared))):
            return "further failures are being detected"
        return MembershipChange(failed=self._failed, detected_ms=int(first.wall * 1000), is_prepared=is_prepared)

    def select_joins(
        self,
        admissible: Collection[Register],
        pending: Collection[Register],
        is_urgent: bool,
        now: float,
        running: RunningReplicas | None = None,
    ) -> MembershipChange | None:
        """Batch `admissible` workers, waiting for those that are `pending`, unless operators are shed (`is_urgent`)."""
        # More workers take longer to connect, in waves. Those that one epoch has removed are expected together.
        histories = filter(None, (self._histories.get((key.cluster, key.index)) for key in admissible))
        removal_times = {item.count.time for item in histories}
        count = sum(item.count.time in removal_times for item in self._histories.values()) if removal_times else 0
        handshake_seconds = max(len(admissible), count) * JOIN_DELAY_PER_WORKER
        quiet_seconds = min(handshake_seconds, MAX_JOIN_DELAY)
        horizon = now + JOIN_QUIET_PERIOD + quiet_seconds
        for key in self._admission_times.keys() - admissible:  # the workers of a group recover at different times
            self._admission_times[key] = max(
                self._admission_times[key], now + (0 if is_urgent else BASE_READMISSION_BACKOFF)
            )
        times = {key: time for key in admissible if (time := self._admission_times[key]) <= horizon}
        ready = {(key.cluster, key.index): key for key, time in times.items() if time <= now and key not in pending}
        if not ready:
            return None
        is_quiet = len(ready) == len(times) and now >= max(times.values()) + quiet_seconds
        if not (is_urgent or is_quiet or now - min(times.values()) >= MAX_JOIN_DELAY + handshake_seconds):
            return None
        # If the whole fleet was removed and one of its processes returns, the others are probably still running the
        # last assignment. An epoch with the first few of them would shed most of it.
        members = set(running.members.tolist()) - {0} if running else set()
        returned_count = sum(identity.incarnation in members for identity in ready.values())
        if 0 < returned_count < len(members) and now < min(times.values()) + RECONNECTION_PERIOD:
            return None
        return MembershipChange(joined=list(ready.values()), cause=CauseKind.JOIN)

    @property
    def has_unknown_candidates(self) -> bool:
        """Whether a worker that a majority would admit has not registered with this placer."""
        return self._joined is None

    def list_candidates(self) -> Collection[Register]:
        return self._admission_times.keys()

    def _compute_backoff(self, identity: Register, is_urgent: bool, now: float) -> float:
        history = self._histories.get((identity.cluster, identity.index))
        if history is None:
            return JOIN_QUIET_PERIOD
        outage, score = now - history.count.time, history.count.get_value(now)
        if is_urgent and identity.incarnation == history.incarnation and outage < MAX_JOIN_DELAY and score <= 2:
            return 0.0  # it was probably never down, and may end the shedding
        return min(BASE_READMISSION_BACKOFF * math.pow(2, max(score - 1, 0)), MAX_READMISSION_BACKOFF)
