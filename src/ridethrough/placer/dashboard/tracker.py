"""Accounts for every window of one output. Performs no I/O and reads no clock."""

import heapq
import itertools
import statistics
from collections import deque
from typing import Literal, get_args

import msgspec

from ridethrough.model.data.result import Result
from ridethrough.placer.dashboard.history import WindowHistory
from ridethrough.placer.dashboard.sources import SourceTable, create_source_table

RETAINED_WINDOW_COUNT = 3600
RETAINED_ALERT_COUNT = 100
RESULT_GRACE_MS = 500  # after the deadline; until then a window may still be recorded as late instead of skipped
MAX_STALENESS_MS = 5000  # after the next window was due; then the latest one says nothing about the present
RECENT_MS, RECENT_WINDOW_COUNT = 2000, 10  # the longer of these is searched for an intermittent loss
STARTUP_GRACE_MS = 2000  # for the subscription to connect

Outcome = Literal["on_time", "late", "skipped"]


class WindowSample(msgspec.Struct, frozen=True, array_like=True, gc=False):
    end_ms: int
    outcome: Outcome
    coverage: float  # delivered by the deadline, so 0 unless the outcome is `on_time`
    latency_ms: float | None


class Alert(msgspec.Struct):
    """A run of consecutive windows in which a classifier reported the same input, metric and direction."""

    output: str
    input: str
    metric: str
    direction: str
    peak_score: float
    start_ms: int
    end_ms: int
    is_active: bool = True  # reported in the latest window


class OutputTracker:
    """Accounting starts at the first result, so the time between a deployment and its first reading is not a loss."""

    def __init__(
        self, window_ms: int, deadline_ms: int, now_ms: float, sample_count: int = RETAINED_WINDOW_COUNT
    ) -> None:
        self.window_ms = window_ms
        self.deadline_ms = deadline_ms
        self.samples: deque[WindowSample] = deque(maxlen=sample_count)
        self.history = WindowHistory(sample_count)
        self.alerts: list[Alert] = []  # most recently reported first
        self.result: Result | None = None  # of the latest window; None if it was skipped
        self.sources: SourceTable | None = None  # of the latest window; None before the first result
        self.window_counts: dict[Outcome, int] = dict.fromkeys(get_args(Outcome), 0)
        self.lost_coverage_seconds = 0.0
        self._first_deadline_ms = self._compute_first_deadline(now_ms)
        self._last_end_ms = 0  # of the latest window that was recorded or excluded

    @property
    def anomaly_count(self) -> int:
        return len(self.result.anomalies) if self.result else 0

    def get_coverage(self, now_ms: float) -> float | None:
        """Return the latest on-time coverage, or None if that is stale or no result is due yet.

        An incomplete result arrives late and is soon replaced, so the latest would hide an intermittent loss.
        After two recent dips, the recent mean is therefore the upper limit.
        """
        if self.samples:
            is_stale = now_ms > self.samples[-1].end_ms + self.window_ms + self.deadline_ms + MAX_STALENESS_MS
            since_ms = self.samples[-1].end_ms - max(RECENT_MS, RECENT_WINDOW_COUNT * self.window_ms)
            recent = [sample.coverage for sample in self.list_samples(since_ms)]
            dip_count = sum(is_lower for is_lower, _ in itertools.groupby(item < recent[-1] for item in recent))
            return None if is_stale else min(recent[-1], statistics.fmean(recent)) if dip_count > 1 else recent[-1]
        return None if now_ms < self._first_deadline_ms else 0.0

    def list_samples(self, since_ms: int) -> list[WindowSample]:
        return list(itertools.takewhile(lambda sample: sample.end_ms > since_ms, reversed(self.samples)))[::-1]

    def record_result(self, result: Result) -> None:
        if result.window_end_ms <= self._last_end_ms:
            return
        self._record_skipped(result.window_start_ms)
        outcome: Outcome = "on_time" if result.on_time else "late"
        coverage = result.coverage if result.on_time else 0.0
        self._record_window(WindowSample(result.window_end_ms, outcome, coverage, round(result.latency_ms, 1)), result)

    def record_overdue_windows(self, now_ms: float) -> None:
        self._record_skipped(now_ms - self.deadline_ms - RESULT_GRACE_MS)

    def exclude_due_windows(self, now_ms: float) -> None:
        """Omit the windows that are due. Call it after a stall of the observer, when their outcome is unknown."""
        self._last_end_ms = max(self._last_end_ms, int(now_ms - self.deadline_ms) // self.window_ms * self.window_ms)

    def discard_future_windows(self, now_ms: float) -> None:
        """Resume at the present. Call it after the clock has stepped back."""
        while self.samples and self.samples[-1].end_ms > now_ms + self.window_ms:
            self.samples.pop()
            self.result = self.sources = None
        self.alerts = [alert for alert in self.alerts if alert.end_ms <= now_ms + self.window_ms]
        self._first_deadline_ms = min(self._first_deadline_ms, self._compute_first_deadline(now_ms))
        self._last_end_ms = self.samples[-1].end_ms if self.samples else 0
        self.history.discard_after(self._last_end_ms)
        self.exclude_due_windows(now_ms)

    def _compute_first_deadline(self, now_ms: float) -> float:
        return now_ms + 2 * self.window_ms + self.deadline_ms + STARTUP_GRACE_MS

    def _record_skipped(self, until_ms: float) -> None:
        while self.samples and self._last_end_ms + self.window_ms <= until_ms:
            self._record_window(WindowSample(self._last_end_ms + self.window_ms, "skipped", 0.0, None), None)

    def _record_window(self, sample: WindowSample, result: Result | None) -> None:
        start_ms = sample.end_ms - self.window_ms
        if self.sources and self.samples[-1].end_ms == start_ms:
            self.sources = self.sources.apply_window(start_ms, result)
        elif scope := (result.scope if result else self.sources and self.sources.scope):
            self.sources = create_source_table(scope, start_ms, result)
        for alert in self.alerts:
            alert.is_active = False
        if result:
            self._record_alerts(result)
            self.history.record_result(result)
        self.result = result
        self.samples.append(sample)
        self.window_counts[sample.outcome] += 1
        self.lost_coverage_seconds += (1 - sample.coverage) * self.window_ms / 1000
        self._last_end_ms = sample.end_ms

    def _record_alerts(self, result: Result) -> None:
        start_ms, end_ms = result.window_start_ms, result.window_end_ms
        ongoing = {(item.input, item.metric, item.direction): item for item in self.alerts if item.end_ms == start_ms}
        current = []
        for anomaly in heapq.nlargest(RETAINED_ALERT_COUNT, result.anomalies, key=lambda item: item.score):
            key = (anomaly.input, anomaly.metric, anomaly.direction)
            alert = ongoing.get(key) or Alert(result.output, *key, anomaly.score, start_ms, end_ms)
            alert.peak_score, alert.end_ms, alert.is_active = max(alert.peak_score, anomaly.score), end_ms, True
            current.append(alert)
        self.alerts = [*current, *(alert for alert in self.alerts if alert.end_ms < end_ms)][:RETAINED_ALERT_COUNT]
