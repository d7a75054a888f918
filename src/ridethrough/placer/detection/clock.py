"""The clock on which a placer measures its timeouts."""

import math
from collections import Counter

from ridethrough.transport.node import Instant

TICK_INTERVAL = 0.0125
MAX_OBSERVED_STEP = 0.02
MAX_OBSERVED_TICK = 0.05  # a busy placer has unread reports, which must not expire
# Waits for workers to reconnect also count this much of each stall. A pause ends none, and a series of stalls ends all.
MAX_COUNTED_STALL = 0.5
# A placer is slow once this many consecutive ticks were each this far apart, and took this long in all.
MIN_LATE_TICK_COUNT, LATE_TICK_GAP, MIN_LATE_SECONDS = 3, 0.075, 1.0
MIN_PEER_HEARTBEAT_RATE = 30  # per second, of a nominal 40; if no peer reached it meanwhile, all are short of CPU time


class ObserverClock:
    """A monotonic clock from 0 that omits the time during which this process did not run or did not tick."""

    def __init__(self) -> None:
        self.stall_seconds = 0.0  # omitted between the last two ticks, of at most `MAX_COUNTED_STALL` between them
        self._time = self._tick_time = 0.0
        self._last_reading = self._limit = self._tick_reading = math.inf
        self._late_tick_count = 0
        self._late_seconds = 0.0
        self._heartbeat_counts: Counter[int] = Counter()  # by peer index, during the late ticks

    @property
    def is_slow(self) -> bool:
        if self._late_tick_count < MIN_LATE_TICK_COUNT or self._late_seconds < MIN_LATE_SECONDS:
            return False
        return max(self._heartbeat_counts.values(), default=0) >= MIN_PEER_HEARTBEAT_RATE * self._late_seconds

    def record_heartbeat(self, peer_index: int) -> None:
        self._heartbeat_counts[peer_index] += 1

    def convert_time(self, now: Instant) -> Instant:
        self._time = min(self._time + min(max(now.monotonic - self._last_reading, 0), MAX_OBSERVED_STEP), self._limit)
        self._last_reading = now.monotonic
        return Instant(self._time, now.wall)

    def start_tick(self, now: Instant) -> Instant:
        gap, self._tick_reading = now.monotonic - self._tick_reading, now.monotonic
        self._late_tick_count = self._late_tick_count + 1 if gap > LATE_TICK_GAP else 0
        self._late_seconds = self._late_seconds + gap if self._late_tick_count else 0.0
        if not self._late_tick_count:
            self._heartbeat_counts.clear()
        converted = self.convert_time(now)
        self.stall_seconds = max(min(gap, MAX_COUNTED_STALL) - (self._time - self._tick_time), 0.0)
        self._tick_time, self._limit = self._time, self._time + MAX_OBSERVED_TICK
        return converted
