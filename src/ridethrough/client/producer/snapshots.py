"""Tracks what a producer has reported of its unsealed windows, and which reports are stale. Reads no clock.

A report is a snapshot's row, or the absence of one at the time for which a leaf waits. A reading that is accepted
afterwards makes it stale, unless the row was LAGGING: the leaf then asks for a later row if it needs one.
"""

import numpy as np
from pyroaring import BitMap

from ridethrough.client.producer.kernels import ACCEPTED, OutcomeArray
from ridethrough.client.producer.overdue import add_sources
from ridethrough.client.producer.reading_log import extend_array
from ridethrough.model.arrays import NO_INDICES, BoolArray, IndexArray, IntArray
from ridethrough.model.data.result import convert_bitmap, convert_sources


class SnapshotTracker:
    """The dictionaries hold sources by window."""

    def __init__(self, window_ns: int) -> None:
        self._window_ns = window_ns
        self._reported_ends = NO_INDICES  # by source: the end of the latest window that was reported as not LAGGING
        self._max_reported_end = 0
        self._lagging: dict[int, BitMap] = {}  # that have had a LAGGING row
        self._finished: dict[int, BitMap] = {}  # that have had another row, after which a leaf ignores that flag
        self._combined: dict[int, BitMap] = {}  # whose PARTIAL copy a leaf can use in a result
        self._stale: dict[int, BitMap] = {}

    @property
    def has_stale_sources(self) -> bool:
        return bool(self._stale)

    def set_source_count(self, source_count: int) -> None:
        self._reported_ends = extend_array(self._reported_ends, source_count)

    def record_combined(self, window: int, sources: IntArray) -> None:
        if len(sources):
            self._combined.setdefault(window, BitMap()).update(convert_sources(sources))

    def mark_combined(self, window: int, sources: IntArray) -> BoolArray:
        return np.isin(sources, convert_bitmap(self._combined.get(window, BitMap())))

    def record_report(self, window: int, sources: IntArray) -> None:
        """`sources` are not lagging in `window`, which has ended."""
        end_ns = (window + 1) * self._window_ns
        self._reported_ends[sources] = np.maximum(self._reported_ends[sources], end_ns)
        self._max_reported_end = max(self._max_reported_end, end_ns)

    def record_rows(self, window: int, sources: IntArray, is_lagging: BoolArray) -> None:
        self._lagging.setdefault(window, BitMap()).update(convert_sources(sources[is_lagging]))
        self._finished.setdefault(window, BitMap()).update(convert_sources(sources[~is_lagging]))

    def record_readings(self, sources: IndexArray, timestamps: IntArray, outcomes: OutcomeArray) -> None:
        if len(rows := (timestamps < self._max_reported_end).nonzero()[0]):
            rows = rows[outcomes[rows] == ACCEPTED]
            if len(rows := rows[timestamps[rows] < self._reported_ends[sources[rows]]]):
                add_sources(self._stale, sources[rows], timestamps[rows] // self._window_ns)

    def take_stale(self) -> dict[int, BitMap]:
        stale, self._stale = self._stale, {}
        for window, sources in stale.items():
            sources.difference_update(self._lagging.get(window, BitMap()) - self._finished.get(window, BitMap()))
        return stale

    def discard_windows(self, first_open_window: int) -> None:
        for table in (self._lagging, self._finished, self._combined, self._stale):
            for window in [window for window in table if window < first_open_window]:
                del table[window]
