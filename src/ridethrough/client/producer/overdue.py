"""What a producer tells the leaves about sources that have no sealed window in time. Reads no clock."""

import numpy as np
from pyroaring import BitMap

from ridethrough.client.producer.kernels import EVENT_TIME, NEVER, LogArrays
from ridethrough.client.producer.reading_log import extend_array
from ridethrough.model.arrays import NO_INDICES, BoolArray, IndexArray, IntArray
from ridethrough.model.data.result import convert_bitmap, convert_sources
from ridethrough.operators.moments import RECENT_WINDOW_COUNT


def _add_sources(table: dict[int, BitMap], sources: IndexArray, windows: IntArray) -> None:
    for window in np.unique(windows).tolist():
        table.setdefault(window, BitMap()).update(convert_sources(sources[windows == window]))


class OverdueSources:
    def __init__(self) -> None:
        self._last_windows = NO_INDICES  # by source: the latest collected window that had readings
        self._sent_windows = NO_INDICES  # the same, without those that had expired
        self._claimed_windows = NO_INDICES
        self._continued_sources: dict[int, BitMap] = {}  # by window: those whose sender used this producer at its start
        self._invalid_sources: dict[int, BitMap] = {}  # by window: those that had a non-finite or out-of-range value

    def set_source_count(self, source_count: int) -> None:
        self._last_windows = extend_array(self._last_windows, source_count)
        self._sent_windows = extend_array(self._sent_windows, source_count)
        self._claimed_windows = extend_array(self._claimed_windows, source_count)

    def record_window(self, window: int, sources: IntArray, has_expired: bool) -> None:
        self._last_windows[sources] = window
        if not has_expired:
            self._sent_windows[sources] = window

    def record_invalid_values(self, sources: IndexArray, windows: IntArray) -> None:
        _add_sources(self._invalid_sources, sources, windows)

    def record_continuation(self, sources: IndexArray, windows: IntArray) -> None:
        _add_sources(self._continued_sources, sources, windows)

    def discard_windows(self, first_open_window: int) -> None:
        self._continued_sources = {
            key: item for key, item in self._continued_sources.items() if key >= first_open_window
        }

    def mark_resumed(self, window: int, sources: IntArray) -> BoolArray:
        is_resumed = self._last_windows[sources] < window - 1
        if is_resumed.any() and (continued := self._continued_sources.get(window)):
            is_resumed &= ~np.isin(sources, convert_bitmap(continued))
        return is_resumed

    def list_unsealed_claims(self, window: int, log: LogArrays) -> IntArray:
        return np.flatnonzero((self._claimed_windows == window) & (log.oldest_times // log.window_ns == window))

    def take_claims(self, log: LogArrays) -> dict[int, IntArray]:
        """Return, by window and only once, the sources whose unsealed readings follow a window without a row."""
        sources = np.flatnonzero(log.oldest_times != NEVER)
        windows = log.oldest_times[sources] // log.window_ns
        is_new = (self._sent_windows[sources] < windows - 1) & (self._claimed_windows[sources] != windows)
        sources, windows = sources[is_new], windows[is_new]
        self._claimed_windows[sources] = windows
        return {window: sources[windows == window] for window in np.unique(windows).tolist()}

    def list_released(self, window: int, log: LogArrays) -> IntArray:
        """Return the sources that had readings in a recent window, and have none since, up to the end of `window`."""
        is_recent = (self._last_windows < window) & (self._last_windows >= window - RECENT_WINDOW_COUNT)
        return np.flatnonzero(is_recent & (log.oldest_times >= (window + 1) * log.window_ns))

    def take_incomplete(self, window: int, log: LogArrays) -> IntArray:
        """Return the sources without a sealed `window` that have had invalid values in it, or only some metrics."""
        start_ns, shape = window * log.window_ns, log.first_observed.shape
        event_times, is_expected = log.headers[:, EVENT_TIME].reshape(shape), log.is_expected.reshape(shape)
        is_incomplete = ((event_times < start_ns) & is_expected).any(axis=1)
        is_incomplete &= (event_times.max(axis=1) >= start_ns) & (log.oldest_times < start_ns + log.window_ns)
        is_incomplete[convert_bitmap(self._invalid_sources.get(window, BitMap()))] = True
        self._invalid_sources = {key: sources for key, sources in self._invalid_sources.items() if key > window}
        return np.flatnonzero(is_incomplete & (self._last_windows < window))
