"""Tells whether an input drops or refuses most of what it gets. Performs no I/O and reads no clock."""

import logging
from collections import Counter
from typing import NamedTuple

logger = logging.getLogger(__name__)

INTERVAL_S = 2.0
MIN_INTERVAL_COUNT = 2  # a replay of expired readings, or a single invalid message, fills only one
_IDLE_TIMEOUT_S = 120.0  # an input that gets nothing is healthy


class Problem(NamedTuple):
    cause: str  # it quotes no input, because /healthz shows it without a token
    sample: str
    reason: str = ""  # a metric's label
    is_blocking: bool = True  # it makes /healthz fail

    def format_text(self, includes_sample: bool = True) -> str:
        return f"{self.cause}; sample: {self.sample}" if includes_sample else self.cause


class RefusalTable:
    """The inputs of one pipeline that drop or refuse most of what they get, by label."""

    def __init__(self, pipeline: str) -> None:
        self.problems: dict[str, Problem] = {}
        self._pipeline = pipeline

    def set_problem(self, label: str, problem: Problem | None) -> None:
        if problem is None:
            self.problems.pop(label, None)
            return
        if label not in self.problems:
            fields = {"pipeline": self._pipeline, "input": label, "cause": problem.cause, "sample": problem.sample}
            logger.error("an input is unusable", extra=fields)
        self.problems[label] = problem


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
        return self._problem if self._failed_interval_count >= MIN_INTERVAL_COUNT else None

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
            text = f"{refused_count} of {total} {self._unit} are refused as {cause}"
            self._problem = Problem(text, self._samples[cause], cause)
            self._failed_interval_count, self._problem_time = self._failed_interval_count + 1, now
        else:
            self._failed_interval_count = 0
        self._start_time, self._used_count, self._refused_counts = None, 0, Counter()
