"""Decides when a started placer may vote absent workers failed, and trust its store. Performs no I/O.

The store may have been restored or rolled back, and only a worker that kept running holds a later epoch. A worker
may report any number, so that epoch counts only once it has arrived with a placer's signature.
"""

import math
from collections.abc import Iterable

from ridethrough.transport.node import CONNECT_TIMEOUT, Link
from ridethrough.transport.pool import MAX_BACKOFF

STARTUP_GRACE_PERIOD = 5.0  # for workers to reconnect to a placer that has just started
MAJORITY_GRACE_PERIOD = MAX_BACKOFF + 0.25  # replaces it once most have: the longest backoff, and a handshake
# Once one worker has reconnected after an outage, every running worker has within this time.
RECONNECTION_PERIOD = CONNECT_TIMEOUT + MAJORITY_GRACE_PERIOD


class GracePeriod:
    """While it lasts, a member that has not connected to this process is not voted failed."""

    def __init__(self) -> None:
        self.end_time = STARTUP_GRACE_PERIOD
        self._registration_time = 0.0  # when the latest worker first connected

    def find_check_time(self, now: float) -> float:
        """Return a time before which only `shorten_period` can end the period."""
        return min(self.end_time, now + MAX_BACKOFF)

    def record_registration(self, member_count: int, connected_count: int, now: float) -> None:
        self._registration_time = now
        self.extend_period(member_count, connected_count, now)

    def extend_period(self, member_count: int, connected_count: int, now: float) -> None:
        """Thousands of handshakes take longer than the period, so it continues while workers keep connecting."""
        if now < self.end_time and 0 < member_count < 2 * connected_count:
            self.end_time = self._registration_time + MAJORITY_GRACE_PERIOD
        elif now < self.end_time:
            self.end_time = max(self.end_time, self._registration_time + MAX_BACKOFF)

    def shorten_period(self, seconds: float, now: float) -> bool:
        """Count `seconds` that the observer clock has omitted. Return whether that ends the period."""
        if seconds <= 0 or now >= self.end_time:
            return False
        self._registration_time -= seconds
        self.end_time = max(self.end_time - seconds, now)
        return now >= self.end_time


class StartupGuard:
    """Times are on the observer clock, which starts at 0."""

    def __init__(self) -> None:
        self.permits_changes = False
        # The workers that report an epoch which this placer lacks, with the time and its number, oldest first.
        # These reports delay commits only until `permits_changes`.
        self.claims: dict[Link, tuple[float, int]] = {}
        self._is_repair_due = False
        self._incarnations: set[int | None] = set()
        self._repair_time = self._change_time = math.inf

    @property
    def permits_repairs(self) -> bool:
        return self.permits_changes or (self._is_repair_due and not self.claims)

    def record_workers(self, incarnations: Iterable[int | None], epoch: int, now: float) -> None:
        """`epoch` is the sender's. A restarted worker has none, which says nothing about the others."""
        if not self.permits_changes:
            self._incarnations.update(incarnations)
            self._change_time = min(self._change_time, max(STARTUP_GRACE_PERIOD, now + RECONNECTION_PERIOD))
            if epoch:
                # After a partition, every other worker is already voted failed, and the first one may be behind them.
                delay = MAJORITY_GRACE_PERIOD if now > MAJORITY_GRACE_PERIOD else 0.0
                self._repair_time = min(self._repair_time, now + delay)
            self._is_repair_due = now >= self._repair_time

    def update_permissions(self, members: frozenset[int], is_new_cluster: bool, now: float) -> None:
        """`members` are those of the loaded epoch."""
        if not self.permits_changes:
            has_heard_all = members <= self._incarnations if members else is_new_cluster
            self.permits_changes = (has_heard_all and not self.claims) or now >= self._change_time
            self._is_repair_due = now >= self._repair_time
            if self.permits_changes:
                self._incarnations.clear()
