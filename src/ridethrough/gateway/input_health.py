"""Tells whether an input drops or refuses most of what it gets. Performs no I/O and reads no clock."""

from collections import Counter
from typing import NamedTuple

INTERVAL_S = 2.0
_MIN_INTERVAL_COUNT = 2  # a replay of expired readings, or a single invalid message, fills only one
_IDLE_TIMEOUT_S = 120.0  # an input that gets nothing is healthy


class Problem(NamedTuple):
    cause: str  # for /healthz, which needs no token, so it quotes no input
    sample: str  # for the log


class InputHealth:
    """Judges one unit, such as messages or readings. Times are monotonic seconds."""

    def __init__(self, unit: str) -> None:
        self._unit = unit
        self._start_time: float | None = None  # of the current interval, which begins with its first entry
        self._used_count = 0
        self._refused_counts: Counter[str] = Counter()  # by cause
        self._samples: dict[str, str] = {}  # the latest one of each cause
        self._failed_interval_count = 0  # consecutive ones
        self._problem, self._problem_time = Problem("", ""), 0.0

    def record_use(self, count: int, now: float) -> None:
        if count:
            self._open_interval(now)
            self._used_count += count

    def record_refusal(self, cause: str, count: int, sample: str, now: float) -> None:
        if count:
            self._open_interval(now)
            self._refused_counts[cause] += count
            self._samples[cause] = sample

    def describe_problem(self, now: float) -> Problem | None:
        """Return the most frequent cause with a sample, or None while the input is healthy."""
        self._close_interval(now)
        return self._problem if self._failed_interval_count >= _MIN_INTERVAL_COUNT else None

    def _open_interval(self, now: float) -> None:
        self._close_interval(now)
        if self._start_time is None:
            self._start_time = now

    def _close_interval(self, now: float) -> None:
        if self._start_time is None and now > self._problem_time + _IDLE_TIMEOUT_S:
            self._failed_interval_count = 0
        if self._start_time is None or now < self._start_time + INTERVAL_S:
            return
        if (refused_count := self._refused_counts.total()) > self._used_count:
            [(cause, _)], total = self._refused_counts.most_common(1), refused_count + self._used_count
            text = f"{refused_count} of {total} {self._unit} are refused as {cause}; the log has a sample"
            self._problem = Problem(text, self._samples[cause])
            self._failed_interval_count, self._problem_time = self._failed_interval_count + 1, now
        else:
            self._failed_interval_count = 0
        self._start_time, self._used_count, self._refused_counts = None, 0, Counter()
