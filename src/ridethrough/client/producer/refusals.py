"""Valid readings that were refused although their window was not yet sealed. Reads no clock.

Such a window is not whole unless they are sent again in time. The exception is a stray: a series' only refused
timestamp in a window, far from its accepted readings.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from ridethrough.model.arrays import BoolArray, IntArray

MAX_RANGE_COUNT = 1_000_000


class _RefusedRange(NamedTuple):
    first_ns: int
    last_ns: int
    is_stray: bool


class RefusalTable:
    def __init__(self, window_ns: int, metric_count: int) -> None:
        self._window_ns = window_ns
        self._metric_count = metric_count
        self._ranges: dict[int, dict[int, _RefusedRange]] = {}  # by window and series

    @property
    def is_full(self) -> bool:
        return sum(map(len, self._ranges.values())) >= MAX_RANGE_COUNT

    def reorder_metrics(self, order: IntArray) -> None:
        shifts = (order.argsort() - np.arange(len(order))).tolist()
        for window, ranges in self._ranges.items():
            self._ranges[window] = {series + shifts[series % len(order)]: item for series, item in ranges.items()}

    def record_readings(self, series: IntArray, timestamps: IntArray, is_distant: BoolArray) -> None:
        order = np.lexsort((timestamps, series))
        series, timestamps, is_distant = series[order], timestamps[order], is_distant[order]
        windows = timestamps // self._window_ns
        firsts = np.flatnonzero(np.diff(series, prepend=-1) | np.diff(windows, prepend=-1))
        lasts = np.append(firsts[1:], len(series)) - 1
        columns = windows[firsts], series[firsts], timestamps[firsts], timestamps[lasts], is_distant[firsts]
        for window, key, first_ns, last_ns, is_stray in zip(*(column.tolist() for column in columns), strict=True):
            ranges = self._ranges.setdefault(window, {})
            if known := ranges.get(key):
                first_ns, last_ns = min(first_ns, known.first_ns), max(last_ns, known.last_ns)
                is_stray &= known.is_stray
            ranges[key] = _RefusedRange(first_ns, last_ns, is_stray and first_ns == last_ns)

    def mark_truncated(
        self, window: int, sources: IntArray, has_reading: Callable[[int, int], bool], now_ns: int
    ) -> BoolArray:
        """Mark the `sources` that lack a refused reading. A window that is sealed before a timestamp has no stray."""
        is_truncated = np.zeros(len(sources), dtype=np.bool_)
        ranges = self._ranges.get(window, {})
        for row, source in enumerate(sources.tolist() if ranges else ()):
            for series in range(source * self._metric_count, (source + 1) * self._metric_count):
                if (refused := ranges.pop(series, None)) and not (refused.is_stray and refused.last_ns <= now_ns):
                    is_resent = has_reading(series, refused.first_ns) and has_reading(series, refused.last_ns)
                    is_truncated[row] |= not is_resent
        return is_truncated

    def discard_windows(self, first_open_window: int) -> None:
        self._ranges = {window: ranges for window, ranges in self._ranges.items() if window >= first_open_window}
