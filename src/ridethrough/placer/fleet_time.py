"""Computes fleet time from the member workers' clocks and serves it. Performs no I/O and reads no clock.

Only workers count: there is one on each host, whereas any number of clients can share a wrong clock.
"""

import math
from collections.abc import Callable

import numpy as np

from ridethrough.transport.clock import CLOCK_TOLERANCE, MAX_CLOCK_ERROR, MAX_PRECISE_ROUND_TRIP, FleetClock
from ridethrough.transport.messages import Bounds, TimeReply, TimeRequest
from ridethrough.transport.node import Link

UPDATE_SECONDS_PER_WORKER = 250e-6  # keeps the median's cost below 1% of a core
ABSENCE_TIMEOUT = 60.0  # for which removed workers count as unknown clocks, so that an outage promotes no minority


class TimeServer:
    """Offsets are relative to this placer's monotonic clock, which `now` reads too."""

    def __init__(
        self, clock: FleetClock, get_incarnation: Callable[[Link], int | None], recall_workers: Callable[[], None]
    ) -> None:
        self.clock_errors: dict[int, float] = {}  # by incarnation, where above MAX_CLOCK_ERROR
        self.clock = clock
        self._get_incarnation = get_incarnation
        self._recall_workers = recall_workers
        self._dismissed_offsets: dict[int, Bounds] = {}  # by incarnation
        self._recalled_offset: Bounds | None = None  # the fleet's, as the dismissed workers know it
        self._host_offsets: dict[Link, Bounds | None] = {}
        self._fleet_offset: Bounds | None = None
        self._members: frozenset[int] | None = None  # of the last update; None after a change of `_host_offsets`
        self._next_update_time = -math.inf
        self._voter_count = 0  # the most members in the last ABSENCE_TIMEOUT
        self._absence_time = math.inf  # since which there are fewer

    def handle_request(self, link: Link, request: TimeRequest, now: float) -> None:
        is_valid = request.host_offset is not None and all(map(math.isfinite, request.host_offset))
        self._host_offsets[link], self._members = request.host_offset if is_valid else None, None
        link.send(TimeReply(request.request_time, now, self._fleet_offset))

    def handle_close(self, link: Link, is_dismissed: bool) -> None:
        if (offset := self._host_offsets.pop(link, None)) and is_dismissed:
            self._dismissed_offsets[self._get_incarnation(link) or 0] = offset

    def update_median(self, members: frozenset[int], now: float) -> None:
        """Send every process a changed median. With the clocks of at most half of the voters, keep the previous one."""
        if members is self._members or now < self._next_update_time:
            return
        self._members, self._next_update_time = members, now + len(members) * UPDATE_SECONDS_PER_WORKER
        self._dismissed_offsets = {key: item for key, item in self._dismissed_offsets.items() if key in members}
        offsets = self._dismissed_offsets | {
            incarnation: offset
            for link, offset in self._host_offsets.items()
            if offset is not None and (incarnation := self._get_incarnation(link) or 0) in members
        }
        self._absence_time = min(self._absence_time, now)
        if len(members) >= self._voter_count or now >= self._absence_time + ABSENCE_TIMEOUT:
            self._voter_count, self._absence_time = len(members), math.inf
        if 2 * len(offsets) <= (voter_count := self._voter_count):
            return
        bounds = np.array(list(offsets.values()))
        # The unknown clocks could put the median at any of these ranks, so a partition cannot change fleet time.
        ordered, unknown_count = np.sort(bounds, axis=0), voter_count - len(offsets)
        candidates = ordered[(voter_count - 1) // 2 - unknown_count : voter_count // 2 + 1]
        if self._fleet_offset is None and unknown_count and candidates[-1, 0] - candidates[0, 1] > MAX_CLOCK_ERROR:
            return  # every process keeps the time that it had before this placer started
        previous = self._fleet_offset or ordered[(len(ordered) - 1) // 2]
        low, high = candidates[np.abs(candidates - previous).sum(axis=1).argmin()].tolist()
        is_wrong = np.maximum(bounds[:, 0] - high, low - bounds[:, 1]) > MAX_CLOCK_ERROR
        errors = bounds[is_wrong].mean(axis=1) - (low + high) / 2
        self.clock_errors = dict(zip(np.array(list(offsets))[is_wrong].tolist(), errors.tolist(), strict=True))
        if self._fleet_offset is None or math.dist((low, high), self._fleet_offset) > CLOCK_TOLERANCE:
            self._fleet_offset = (low, high)
            self.clock.set_fleet_offset(self._fleet_offset)
            for link in self._host_offsets:
                link.send(TimeReply(None, now, self._fleet_offset))
            self._recalled_offset = self._recalled_offset or self._fleet_offset
            if math.dist(self._fleet_offset, self._recalled_offset) > MAX_PRECISE_ROUND_TRIP:
                self._recalled_offset = self._fleet_offset
                self._recall_workers()
