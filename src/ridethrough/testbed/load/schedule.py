"""Divides one delay group's readings into timed batches. Performs no I/O and reads no clock."""

from typing import NamedTuple

import numpy as np

from ridethrough.model.arrays import FloatArray, IntArray, expand_ranges
from ridethrough.testbed.load.model import RAMP_SLOPE, LoadModel

MAX_TICK_COUNT = 10_000
MAX_LAST_TICK_LEAD_S = 0.01


class Batch(NamedTuple):
    metric: str
    sources: IntArray
    timestamps: IntArray
    values: FloatArray


class WindowSchedule:
    """A source's readings are evenly spaced from the window's start. Each tick sends those whose time has passed."""

    def __init__(self, model: LoadModel, window: int, group_index: int, sources: IntArray) -> None:
        self._metrics = model.index.pipeline.metrics
        window_ms = model.index.pipeline.window_ms
        self._window_ns = window_ms * 1_000_000
        self.start_ns = window * self._window_ns
        self._delay_seconds = model.get_delay_ms(group_index) / 1000
        self.sources = sources
        self.counts = model.compute_counts(window)[sources]
        self.first_values = model.compute_means(window, sources) - (self.counts - 1) * RAMP_SLOPE
        self._intervals = self._window_ns // np.maximum(self.counts, 1)
        self.tick_count = min(max(2, round(window_ms / model.profile.tick_ms)), MAX_TICK_COUNT)
        self.end_ns = self.start_ns + self._window_ns
        self.reporting_sources = sources[~model.find_silent(window)[sources]]
        self._has_metrics = model.index.has_metrics[:, sources]

    def get_due_time(self, tick: int) -> float:
        return (self.start_ns + self._window_ns * (tick + 1) // self.tick_count) / 1e9 + self._delay_seconds

    def find_send_time(self, tick: int) -> float:
        """The last tick need not wait for the window's end, so that only the watermark remains to be sent then."""
        if tick < self.tick_count - 1:
            return self.get_due_time(tick)
        tail_ns = self._window_ns - int(((self.counts - 1) * self._intervals).max(initial=0))
        return self.get_due_time(tick) - min(tail_ns / 1e9, MAX_LAST_TICK_LEAD_S)

    def count_readings(self, tick_count: int) -> int:
        """Return the number of readings in the first `tick_count` ticks."""
        return int((-(-self.counts * tick_count // self.tick_count) * self._has_metrics).sum())

    def make_batches(self, tick: int) -> list[Batch]:
        starts = -(-self.counts * tick // self.tick_count)
        lengths = -(-self.counts * (tick + 1) // self.tick_count) - starts
        return self._create_batches(starts, lengths)

    def make_remaining_batches(self, first_tick: int) -> list[Batch]:
        return [batch for tick in range(first_tick, self.tick_count) for batch in self.make_batches(tick)]

    def list_idle_sources(self) -> IntArray:
        """Return the reporting sources that have no reading in this window."""
        return self.reporting_sources.compress(self.counts[self.sources.searchsorted(self.reporting_sources)] == 0)

    def _create_batches(self, starts: IntArray, lengths: IntArray) -> list[Batch]:
        ordinals = expand_ranges(starts, lengths)
        columns = np.arange(len(lengths)).repeat(lengths)
        sources, timestamps = self.sources.take(columns), self.start_ns + ordinals * self._intervals.take(columns)
        ramp = ordinals * (2 * RAMP_SLOPE)
        batches = []
        for metric, first_values, has_metric in zip(self._metrics, self.first_values, self._has_metrics, strict=True):
            rows = slice(None) if has_metric.all() else has_metric.take(columns).nonzero()[0]
            values = first_values.take(columns[rows]) + ramp[rows]
            batches.append(Batch(metric, sources[rows], timestamps[rows], values))
        return batches
