"""Follows the last value of each source with `hold_ms` from window to window, independently of the producer's code."""

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray
from ridethrough.testbed.load.model import PipelineIndex
from ridethrough.testbed.load.schedule import Batch

NOT_HELD, KNOWN, UNKNOWN = range(3)


class HeldValues:
    """Arrays are indexed by metric and source."""

    def __init__(self, index: PipelineIndex, first_window: int) -> None:
        self.next_window = first_window  # every earlier one has been recorded
        self._index = index
        self._window_ns = index.pipeline.window_ms * 1_000_000
        self._times = np.zeros(index.has_metrics.shape, dtype=np.int64)
        self._values = np.zeros(index.has_metrics.shape)
        self._unknown_until = np.zeros(len(index.hold_ns), dtype=np.int64)

    def record_batch(self, batch: Batch) -> None:
        metric = self._index.pipeline.metrics.index(batch.metric)
        np.maximum.at(self._times[metric], batch.sources, batch.timestamps)
        is_newest = batch.timestamps == self._times[metric, batch.sources]
        self._values[metric, batch.sources[is_newest]] = batch.values[is_newest]

    def record_stall(self, is_stalled: BoolArray, window: int) -> None:
        """The sources' readings up to `window` were late or skipped, so the history does not show which is held."""
        self._unknown_until[is_stalled] = (window + 1) * self._window_ns

    def find_values(self, window: int) -> tuple[FloatArray, FloatArray]:
        """Return NOT_HELD, KNOWN or UNKNOWN, and the known value, that would stand in for no reading in `window`."""
        floors = (window + 1) * self._window_ns - self._index.hold_ns
        is_unknown = (self._times < self._unknown_until) & (self._unknown_until > floors)
        states = np.select([is_unknown, self._times >= floors], [UNKNOWN, KNOWN], NOT_HELD) * self._index.has_metrics
        return states.astype(np.float64), self._values * (states == KNOWN)
