"""Valid readings that were refused although their window was not yet sealed. Reads no clock.

Such a window is not whole unless they are sent again in time. The exception is a stray: a series' only refused
timestamp in a window, far from its accepted readings.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from ridethrough.model.arrays import BoolArray, IntArray

MAX_RANGE_COUNT = 1_000_000
MAX_TIMESTAMP_BYTES = 128 << 20


class _RefusedRange(NamedTuple):
    first_ns: int
    last_ns: int
    is_stray: bool
    timestamps: bytearray  # int64, possibly repeated


class RefusalTable:
    def __init__(self, window_ns: int) -> None:
        self._window_ns = window_ns
        self._ranges: dict[int, dict[int, _RefusedRange]] = {}  # by window and series
        self._byte_count = 0  # of their timestamps

    @property
    def is_full(self) -> bool:
        return sum(map(len, self._ranges.values())) >= MAX_RANGE_COUNT or self._byte_count >= MAX_TIMESTAMP_BYTES

    def renumber_series(self, indices: IntArray) -> None:
        """`indices` has the new index of each series, or -1."""
        for window, ranges in self._ranges.items():
            self._byte_count -= sum(len(item.timestamps) for series, item in ranges.items() if indices[series] < 0)
            self._ranges[window] = {indices.item(key): item for key, item in ranges.items() if indices[key] >= 0}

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

    def list_series(self, window: int) -> list[int]:
        return list(self._ranges.get(window, ()))

    def take_truncated(
        self, window: int, sealed: IntArray, has_timestamps: Callable[[int, IntArray], bool], now_ns: int
    ) -> IntArray:
        """Return those of the `sealed` series that lack a refused reading, and forget the window of all of them.

        A window that is sealed before a timestamp has no stray.
        """
        is_truncated = np.zeros(len(sealed), np.bool_)
        for position, series in enumerate(sealed.tolist()):
            refused = self._ranges[window].pop(series)
            self._byte_count -= len(refused.timestamps)
            if not (refused.is_stray and refused.last_ns <= now_ns):
                is_truncated[position] = not has_timestamps(series, np.frombuffer(refused.timestamps, np.int64))
        return sealed[is_truncated]

    def discard_windows(self, first_open_window: int) -> None:
        for window in [window for window in self._ranges if window < first_open_window]:
            self._byte_count -= sum(len(refused.timestamps) for refused in self._ranges.pop(window).values())
