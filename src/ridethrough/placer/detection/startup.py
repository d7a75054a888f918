"""Decides when a started placer has heard enough workers to trust its store. Performs no I/O and reads no clock.

The store may have been restored or rolled back, and only a worker that kept running holds a later epoch. A worker
may report any number, so that epoch counts only once it has arrived with a placer's signature.
"""

import math
from collections.abc import Iterable

from ridethrough.placer.detection.detector import MAJORITY_GRACE_PERIOD, STARTUP_GRACE_PERIOD
from ridethrough.transport.node import CONNECT_TIMEOUT, Link
from ridethrough.transport.pool import MAX_BACKOFF

REGISTRATION_ALLOWANCE = 0.25
# Once one worker has reconnected after an outage, every running worker has within this time.
RECONNECTION_PERIOD = CONNECT_TIMEOUT + MAX_BACKOFF + REGISTRATION_ALLOWANCE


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
