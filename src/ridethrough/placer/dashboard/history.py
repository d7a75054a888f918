"""The values and the missing sources of an output's recent windows. Performs no I/O and reads no clock."""

import itertools
import math
from array import array
from collections import deque
from contextlib import suppress
from typing import Annotated, NamedTuple

import msgspec

from ridethrough.model.data.result import Result

MAX_LOSS_BYTES = 16 << 20  # for the missing sources of one output's windows; the oldest are dropped
LOSS_BYTES, EPOCH_BYTES = 1000, 100_000  # approximate: of a result without its bitmaps, and of the epoch that it keeps
MAX_RANKED_SOURCES = 100
CHARTED_STATISTICS = ("mean", "min", "max", "total")
ESTIMATE_KEYS = ("total", "low", "high", "measured_total")

ValueRow = tuple[float, ...]  # the window's end, `CHARTED_STATISTICS`, and any `ESTIMATE_KEYS`


class RankedSource(msgspec.Struct, frozen=True):
    source: Annotated[str, msgspec.Meta(max_length=1000)]
    value: float | None


class _Oscillation(msgspec.Struct, frozen=True):
    source: Annotated[str, msgspec.Meta(max_length=1000)]
    amplitude: float


class _Values(NamedTuple):
    end_ms: int
    metrics: tuple[str, ...]
    numbers: "array[float]"  # `CHARTED_STATISTICS` of each metric, and then any `ESTIMATE_KEYS`; NaN if absent


class _Loss(msgspec.Struct):
    """Consecutive windows that lack the same sources for the same reasons."""

    start_ms: int
    end_ms: int
    result: Result
    byte_count: int


def _read_estimate(payload: object) -> list[float | None]:
    if type(payload) is not dict or payload.keys() != set(ESTIMATE_KEYS):
        return []
    return [value if type(value := payload[key]) is float else None for key in ESTIMATE_KEYS]


def read_ranking(payload: object) -> list[RankedSource] | None:
    """Return the first entries of a payload of the form `[{"source", "value"}]`, or None for any other.

    An oscillation's `amplitude` stands for its value.
    """
    if type(payload) is list:
        for entry_type in (RankedSource, _Oscillation):
            with suppress(msgspec.ValidationError):
                entries = (msgspec.convert(entry, entry_type) for entry in payload[:MAX_RANKED_SOURCES])
                return [RankedSource(*msgspec.structs.astuple(entry)) for entry in entries]
    return None


class WindowHistory:
    def __init__(self, window_count: int) -> None:
        self._window_count = window_count
        self._values: deque[_Values] = deque(maxlen=window_count)
        self._losses: deque[_Loss] = deque()
        self._loss_bytes = 0

    def record_result(self, result: Result) -> None:
        numbers = [getattr(item, name) for item in result.metrics.values() for name in CHARTED_STATISTICS]
        packed = array("d", [math.nan if item is None else item for item in numbers + _read_estimate(result.payload)])
        self._values.append(_Values(result.window_end_ms, result.graph.metrics if numbers else (), packed))
        if len(result.covered) < len(result.scope.sources):
            self._record_loss(result)

    def discard_after(self, end_ms: int) -> None:
        while self._values and self._values[-1].end_ms > end_ms:
            self._values.pop()
        while self._losses and self._losses[-1].end_ms > end_ms:
            self._loss_bytes -= self._losses.pop().byte_count

    def list_values(self, metric: str, since_ms: int) -> list[ValueRow]:
        """Return a row for each window that ends after `since_ms`. JSON has null in place of NaN."""
        rows: list[ValueRow] = []
        width = len(CHARTED_STATISTICS)
        for end_ms, metrics, numbers in itertools.takewhile(lambda row: row.end_ms > since_ms, reversed(self._values)):
            statistics = numbers[width * metrics.index(metric) :][:width] if metric in metrics else [math.nan] * width
            rows.append((end_ms, *statistics, *numbers[width * len(metrics) :]))
        return rows[::-1]

    def find_loss(self, end_ms: int) -> Result | None:
        """Return a result that lacks the same sources as the window that ends at `end_ms`, if one is retained."""
        return next((loss.result for loss in self._losses if loss.start_ms < end_ms <= loss.end_ms), None)

    def _record_loss(self, result: Result) -> None:
        last = self._losses[-1] if self._losses else None
        if last and last.end_ms == result.window_start_ms and result.has_same_coverage(last.result):
            last.end_ms = result.window_end_ms
            return
        stripped, byte_count = result.strip_values()
        byte_count += LOSS_BYTES + EPOCH_BYTES * (last is None or last.result.commit_epoch != result.commit_epoch)
        self._losses.append(_Loss(result.window_start_ms, result.window_end_ms, stripped, byte_count))
        self._loss_bytes += byte_count
        while len(self._losses) > self._window_count or self._loss_bytes > MAX_LOSS_BYTES:
            self._loss_bytes -= self._losses.popleft().byte_count
