"""The clock on which a placer measures its timeouts."""

import math

from ridethrough.transport.node import Instant

TICK_INTERVAL = 0.0125
MAX_OBSERVED_STEP = 0.02
MAX_OBSERVED_TICK = 0.05  # a busy placer has unread reports, which must not expire


class ObserverClock:
    """A monotonic clock from 0 that omits the time during which this process did not run or did not tick."""

    def __init__(self) -> None:
        self._time = 0.0
        self._last_reading = self._limit = math.inf

    def convert_time(self, now: Instant) -> Instant:
        self._time = min(self._time + min(max(now.monotonic - self._last_reading, 0), MAX_OBSERVED_STEP), self._limit)
        self._last_reading = now.monotonic
        return Instant(self._time, now.wall)

    def start_tick(self, now: Instant) -> Instant:
        converted = self.convert_time(now)
        self._limit = self._time + MAX_OBSERVED_TICK
        return converted
