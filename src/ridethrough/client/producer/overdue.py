"""What a producer tells the leaves about sources that have no sealed window in time. Reads no clock."""

import numpy as np
from pyroaring import BitMap

from ridethrough.client.producer.kernels import EVENT_TIME, NEVER, LogArrays
from ridethrough.client.producer.reading_log import extend_array
from ridethrough.model.arrays import NO_INDICES, BoolArray, IndexArray, IntArray
from ridethrough.model.data.result import convert_bitmap, convert_sources
from ridethrough.operators.moments import RECENT_WINDOW_COUNT


class OverdueSources:
    def __init__(self) -> None:
        self._last_windows = NO_INDICES  # by source: the latest collected window that had readings
        self._claimed_windows = NO_INDICES
        self._invalid_sources: dict[int, BitMap] = {}  # by window: those that had a non-finite or out-of-range value

    def set_source_count(self, source_count: int) -> None:
        self._last_windows = extend_array(self._last_windows, source_count)
        self._claimed_windows = extend_array(self._claimed_windows, source_count)

    def record_window(self, window: int, sources: IntArray) -> None:
        self._last_windows[sources] = window

    def record_invalid_values(self, sources: IndexArray, windows: IntArray) -> None:
        for window in np.unique(windows).tolist():
            self._invalid_sources.setdefault(window, BitMap()).update(convert_sources(sources[windows == window]))

    def mark_resumed(self, window: int, sources: IntArray) -> BoolArray:
        return self._last_windows[sources] < window - 1

    def take_claims(self, log: LogArrays) -> dict[int, IntArray]:
        """Return, by window and only once, the sources whose unsealed readings follow a window without any."""
        sources = np.flatnonzero(log.oldest_times != NEVER)
        windows = log.oldest_times[sources] // log.window_ns
        is_new = (self._last_windows[sources] < windows - 1) & (self._claimed_windows[sources] != windows)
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
