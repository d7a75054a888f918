"""The clock on which a placer measures its timeouts."""

import math

from ridethrough.transport.node import Instant

TICK_INTERVAL = 0.0125
MAX_OBSERVED_STEP = 0.02
MAX_OBSERVED_TICK = 0.05  # a busy placer has unread reports, which must not expire
# A placer is slow once this many consecutive ticks were each this far apart, and took this long in all.
MIN_LATE_TICK_COUNT, LATE_TICK_GAP, MIN_LATE_SECONDS = 3, 0.075, 1.0


class ObserverClock:
    """A monotonic clock from 0 that omits the time during which this process did not run or did not tick."""

    def __init__(self) -> None:
        self._time = 0.0
        self._last_reading = self._limit = self._tick_reading = math.inf
        self._late_tick_count = 0
        self._late_seconds = 0.0

    @property
    def is_slow(self) -> bool:
        return self._late_tick_count >= MIN_LATE_TICK_COUNT and self._late_seconds >= MIN_LATE_SECONDS

    def convert_time(self, now: Instant) -> Instant:
        self._time = min(self._time + min(max(now.monotonic - self._last_reading, 0), MAX_OBSERVED_STEP), self._limit)
        self._last_reading = now.monotonic
        return Instant(self._time, now.wall)

    def start_tick(self, now: Instant) -> Instant:
        gap, self._tick_reading = now.monotonic - self._tick_reading, now.monotonic
        self._late_tick_count = self._late_tick_count + 1 if gap > LATE_TICK_GAP else 0
        self._late_seconds = self._late_seconds + gap if self._late_tick_count else 0.0
        converted = self.convert_time(now)
        self._limit = self._time + MAX_OBSERVED_TICK
        return converted
