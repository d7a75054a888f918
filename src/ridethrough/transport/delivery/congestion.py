"""Distinguishes a lack of bandwidth, which copies would worsen, from a cut or lossy link. Reads no clock."""

import math
from collections.abc import Callable, Iterable

from ridethrough.transport.node import Link, MeteredLink

PROGRESS_CHECK_INTERVAL = 0.05
MAX_PROGRESS_AGE = 0.05  # seconds since a link's last acknowledged packet
MAX_BULK_PROGRESS_AGE = 0.7  # a link that shares a full queue may wait for two retransmissions by TCP
MAX_STARVATION_SECONDS = 2.0  # without progress, behind other links; TCP repeats a handshake after 1 s
MIN_TRANSFER_SECONDS = 0.1  # a link that is still moving a transmission's bytes after this time is congested
MIN_SATURATION_SECONDS = 0.3  # after this time, and if most peers have a backlog, the sender's uplink is saturated
SATURATION_HOLD_SECONDS = 3.0  # a full queue can make all links wait for a retransmission at once


def _measure_progress_age(link: Link) -> float:
    return link.measure_progress_age() if isinstance(link, MeteredLink) else math.inf


class CongestionDetector:
    """`list_transfers()` yields the link and send time of each unacknowledged transmission.

    `count_backlogs()` returns the number of peers with unacknowledged frames, and the number of declared peers.
    """

    def __init__(
        self, list_transfers: Callable[[], Iterable[tuple[Link, float]]], count_backlogs: Callable[[], tuple[int, int]]
    ) -> None:
        self._list_transfers = list_transfers
        self._count_backlogs = count_backlogs
        self._saturation_end_time = self._next_scan_time = -math.inf
        self._has_congested_link = False

    def check_transfer(self, link: Link, sent_at: float, is_bulk: bool, is_copy_needless: bool, now: float) -> bool:
        """Return whether the timeout of an overdue transmission on `link` should be postponed."""
        elapsed, age = now - sent_at, _measure_progress_age(link)
        has_progress = age < min(elapsed, MAX_BULK_PROGRESS_AGE if is_bulk else MAX_PROGRESS_AGE)
        may_starve = min(elapsed, age) < MAX_STARVATION_SECONDS
        is_saturated = may_starve and now < self._saturation_end_time
        if not (has_progress or (may_starve and self._scan_links(now))):
            return is_saturated
        backlog_count, peer_count = self._count_backlogs()
        is_shared = 2 * backlog_count > peer_count and (is_bulk or backlog_count > 1)
        if is_shared and elapsed - age >= MIN_SATURATION_SECONDS and has_progress:
            self._saturation_end_time = now + SATURATION_HOLD_SECONDS
        return is_saturated or is_shared or is_copy_needless

    def _scan_links(self, now: float) -> bool:
        """Return whether any link is congested. The result is cached, because each link takes a system call."""
        if now >= self._next_scan_time:
            self._next_scan_time = now + PROGRESS_CHECK_INTERVAL / 2
            links = {link for link, sent_at in self._list_transfers() if now >= sent_at + MIN_TRANSFER_SECONDS}
            self._has_congested_link = any(_measure_progress_age(link) < MAX_PROGRESS_AGE for link in links)
        return self._has_congested_link
