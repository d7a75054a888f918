"""Chooses when a slow operator evaluates an incomplete input. All times are seconds after the window's end.

An evaluation cannot be interrupted, so one that starts just before the rest of the input arrives delays the result
that matters. The recent windows predict which sources will arrive, and when.
"""

import math
import statistics
from collections import deque
from dataclasses import dataclass

from pyroaring import BitMap

SLOW_EVALUATION_SECONDS = 0.02  # a faster operator evaluates every input at once
HISTORY_WINDOWS = 3
DURATION_SAMPLE_COUNT = 5
DURATION_MARGIN = 1.3  # of the final evaluation
REPEAT_SPACING = 4  # durations between early evaluations, which only a long deadline has time for


@dataclass(slots=True)
class WindowProgress:
    covered: BitMap  # by the largest input so far
    growth_time: float  # when that input arrived
    evaluation_time: float = -math.inf  # when the last evaluation started
    is_expected_evaluated: bool = False


class EvaluationSchedule:
    def __init__(self, arrival_tolerance: float) -> None:
        self.arrival_tolerance = arrival_tolerance
        self.duration = 0.0  # the median of the last evaluations, with their wait for a core
        self.is_slow = False
        self._durations: deque[tuple[float, float]] = deque(maxlen=DURATION_SAMPLE_COUNT)
        self._history: deque[WindowProgress] = deque(maxlen=HISTORY_WINDOWS)

    def record_duration(self, seconds: float, queue_seconds: float = 0.0) -> None:
        self._durations.append((seconds, seconds + queue_seconds))
        seconds, self.duration = map(statistics.median_low, zip(*self._durations, strict=True))
        self.is_slow = seconds >= SLOW_EVALUATION_SECONDS

    def record_window(self, progress: WindowProgress) -> None:
        self._history.append(progress)

    def is_expected(self, covered: BitMap) -> bool:
        """Whether `covered` has every source of the recent windows."""
        return bool(self._history) and all(window.covered <= covered for window in self._history)

    def find_start_time(
        self, covered: BitMap, progress: WindowProgress, release_time: float, now: float, is_replaying: bool
    ) -> float:
        """Return when to evaluate an incomplete input. `is_replaying` means that an epoch change is refilling it."""
        if not self.is_slow or (not progress.is_expected_evaluated and self.is_expected(covered)):
            return now
        idle_time = progress.growth_time + self.arrival_tolerance
        final_time = release_time - DURATION_MARGIN * self.duration
        final_time = min(max(final_time, idle_time), release_time - self.duration)
        if is_replaying:
            return final_time
        arrival_time = max((window.growth_time for window in self._history), default=final_time)
        earliest = max(now, idle_time, progress.evaluation_time + REPEAT_SPACING * self.duration)
        if (after_arrival := max(earliest, arrival_time + self.arrival_tolerance)) + self.duration <= final_time:
            return after_arrival
        # The rest arrives too late for a standby to repeat its evaluation, so publish a result before it.
        before_arrival = min(arrival_time, final_time) - self.duration
        if arrival_time + self.duration > final_time and earliest <= before_arrival:
            return max(earliest, before_arrival - self.arrival_tolerance)
        return final_time
