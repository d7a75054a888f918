"""Valid readings that were refused although their window was not yet sealed. Reads no clock.

Such a window is not whole unless they are sent again in time. The exception is a stray: a series' only refused
timestamp in a window, far from its accepted readings.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from pyroaring import BitMap

from ridethrough.model.arrays import BoolArray, IndexArray, IntArray
from ridethrough.model.data.result import convert_bitmap, convert_sources

MAX_RANGE_COUNT = 1_000_000
MAX_TIMESTAMP_BYTES = 128 << 20


class _RefusedRange(NamedTuple):
    first_ns: int
    last_ns: int
    is_stray: bool
    timestamps: bytearray  # int64, possibly repeated


def _add_sources(table: dict[int, BitMap], sources: IndexArray, windows: IntArray) -> None:
    for window in np.unique(windows).tolist():
        table.setdefault(window, BitMap()).update(convert_sources(sources[windows == window]))


class RefusalTable:
    def __init__(self, window_ns: int, metric_count: int) -> None:
        self._window_ns = window_ns
        self._metric_count = metric_count
        self._ranges: dict[int, dict[int, _RefusedRange]] = {}  # by window and series
        self._byte_count = 0  # of their timestamps
        self._permanent: dict[int, BitMap] = {}  # by window: the sources with a refusal that no retry can undo
        self._invalid: dict[int, BitMap] = {}  # by window: the sources with a non-finite or out-of-range value

    @property
    def is_full(self) -> bool:
        return sum(map(len, self._ranges.values())) >= MAX_RANGE_COUNT or self._byte_count >= MAX_TIMESTAMP_BYTES

    def reorder_metrics(self, order: IntArray) -> None:
        shifts = (order.argsort() - np.arange(len(order))).tolist()
        for window, ranges in self._ranges.items():
            self._ranges[window] = {series + shifts[series % len(order)]: item for series, item in ranges.items()}

    def record_permanent(self, sources: IntArray, timestamps: IntArray) -> None:
        """A lagging producer has these for every source in each call, so this needs no loop over the sources."""
        _add_sources(self._permanent, sources, timestamps // self._window_ns)

    def record_invalid_values(self, sources: IntArray, timestamps: IntArray) -> None:
        """These leave a window whole, and only explain why it has too few readings."""
        _add_sources(self._invalid, sources, timestamps // self._window_ns)

    def list_invalid_sources(self, window: int) -> IntArray:
        return convert_bitmap(self._invalid.get(window, BitMap()))

    def record_readings(self, series: IntArray, timestamps: IntArray, is_distant: BoolArray) -> None:
        order = np.lexsort((timestamps, series))
        series, timestamps, is_distant = series[order], timestamps[order], is_distant[order]
        windows = timestamps // self._window_ns
        firsts = np.flatnonzero(np.diff(series, prepend=-1) | np.diff(windows, prepend=-1))
        lasts = np.append(firsts[1:], len(series)) - 1
        columns = windows[firsts], series[firsts], timestamps[firsts], timestamps[lasts], is_distant[firsts]
        data = timestamps.astype(np.int64).tobytes()
        chunks = (data[8 * first : 8 * last + 8] for first, last in zip(firsts.tolist(), lasts.tolist(), strict=True))
        for chunk, window, key, first_ns, last_ns, is_stray in zip(
            chunks, *map(np.ndarray.tolist, columns), strict=True
        ):
            ranges = self._ranges.setdefault(window, {})
            if known := ranges.get(key):
                first_ns, last_ns = min(first_ns, known.first_ns), max(last_ns, known.last_ns)
                is_stray &= known.is_stray
            recorded = known.timestamps if known else bytearray()
            if not recorded.endswith(chunk):  # a retry that is refused again
                recorded += chunk
                self._byte_count += len(chunk)
            ranges[key] = _RefusedRange(first_ns, last_ns, is_stray and first_ns == last_ns, recorded)

    def mark_truncated(
        self, window: int, sources: IntArray, has_readings: Callable[[int, IntArray], bool], now_ns: int
    ) -> BoolArray:
        """Mark the `sources` that lack a refused reading. A window that is sealed before a timestamp has no stray."""
        is_truncated = self._mark_permanent(window, sources)
        ranges = self._ranges.get(window, {})
        for row, source in enumerate(sources.tolist() if ranges else ()):
            for series in range(source * self._metric_count, (source + 1) * self._metric_count):
                if refused := ranges.pop(series, None):
                    self._byte_count -= len(refused.timestamps)
                    if not (refused.is_stray and refused.last_ns <= now_ns):
                        is_truncated[row] |= not has_readings(series, np.frombuffer(refused.timestamps, np.int64))
        return is_truncated

    def _mark_permanent(self, window: int, sources: IntArray) -> BoolArray:
        if window not in self._permanent:
            return np.zeros(len(sources), dtype=np.bool_)
        return np.isin(sources, convert_bitmap(self._permanent[window]))

    def discard_windows(self, first_open_window: int) -> None:
        self._permanent = {window: item for window, item in self._permanent.items() if window >= first_open_window}
        self._invalid = {window: item for window, item in self._invalid.items() if window >= first_open_window}
        for window in [window for window in self._ranges if window < first_open_window]:
            self._byte_count -= sum(len(refused.timestamps) for refused in self._ranges.pop(window).values())
