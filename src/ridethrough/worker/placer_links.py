"""A worker's links to the placers, which in a large fleet it keeps only while it needs them. Performs no I/O.

A dismissed worker is represented by its relays. It reconnects to all placers:

- at once, if it loses a link to a relay, is no member, becomes a relay or leaves;
- after a delay that spreads a fleet's handshakes, if it has late links to report or a placer recalls it;
- periodically, to measure its clock's drift, and in case its relay withholds a recall.
"""

import math
from collections.abc import Callable, Sequence

from ridethrough.transport.messages import LINK_HOLD_SECONDS
from ridethrough.transport.node import Link, Network
from ridethrough.transport.pool import MAX_BACKOFF, LinkPool

# A placer often fails with a domain, and then every worker's attempts to reconnect compete with the failover.
PLACER_BACKOFF_PER_WORKER = 400e-6
RECALL_SECONDS_PER_WORKER = 2e-3  # so that the handshakes of a whole fleet take under half of a placer's core
REFRESH_FACTOR = 25  # of the period over that delay: 10 minutes at 12,000 workers


class PlacerLinks(LinkPool):
    def __init__(self, incarnation: int, network: Network, on_open: Callable[[str, Link], None]) -> None:
        super().__init__(network, on_open)
        self._phase = incarnation % 1024 / 1024
        self._placer_addresses: Sequence[str] = ()
        self._dismissed_addresses: set[str] = set()
        self._is_required = True
        self._recall_seconds = 0.0
        self._hold_time = self._report_time = -math.inf  # the second is that of its last link report
        self._turn_time = self._recall_time = math.inf  # at which it reconnects for a report, and in any case

    @property
    def may_reach_placer(self) -> bool:
        return bool(self._dismissed_addresses or self.list_links())

    def set_placers(self, addresses: Sequence[str], is_required: bool, worker_count: int, now: float) -> None:
        """With `is_required`, this worker keeps every link. `worker_count` is the size of the fleet."""
        self._placer_addresses, self._is_required = addresses, is_required
        self._recall_seconds = worker_count * RECALL_SECONDS_PER_WORKER
        self.min_backoff = (1 - self._phase / 4) * min(worker_count * PLACER_BACKOFF_PER_WORKER, MAX_BACKOFF)
        if is_required:
            self._dismissed_addresses = set()
        self._update_addresses(now)

    def hold_links(self, now: float) -> None:
        """Connect to every placer, and refuse dismissals for LINK_HOLD_SECONDS."""
        self._hold_time = now + LINK_HOLD_SECONDS
        self._recall_time = math.inf
        if self._dismissed_addresses:
            self._dismissed_addresses = set()
            self._update_addresses(now)

    def record_link_report(self, now: float) -> None:
        """A worker whose links recover before its turn stays dismissed."""
        if now > self._report_time + LINK_HOLD_SECONDS:
            self._turn_time = now + self._phase * self._recall_seconds
        self._report_time = now
        if now >= self._turn_time or not self._dismissed_addresses:
            self.hold_links(now)

    def handle_recall(self, now: float) -> None:
        if self._dismissed_addresses:
            self._recall_time = min(self._recall_time, now + self._phase * self._recall_seconds)

    def handle_dismissal(self, address: str, now: float) -> bool:
        """Return whether the link to `address` is closed."""
        if is_accepted := not self._is_required and now >= self._hold_time:
            self._dismissed_addresses.add(address)
            period = REFRESH_FACTOR * max(self._recall_seconds, LINK_HOLD_SECONDS)
            self._recall_time = min(self._recall_time, now + (0.5 + self._phase) * period)
            self._update_addresses(now)
        return is_accepted

    def advance(self, now: float) -> float:
        if now >= self._recall_time:
            self.hold_links(now)
        return min(super().advance(now), self._recall_time)

    def _update_addresses(self, now: float) -> None:
        self.set_addresses([item for item in self._placer_addresses if item not in self._dismissed_addresses], now)
