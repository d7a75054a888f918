"""Sorted source-windows in two segments: a prefix that is split off before the window ends, and the remaining suffix.

The prefix holds most of the readings and is never modified, so sealing takes time only in proportion to the suffix.
"""

import secrets
from typing import NamedTuple

import numpy as np

from ridethrough.client.buffer import Runs, interleave_readings
from ridethrough.model.arrays import (
    NO_INDICES,
    BoolArray,
    FloatArray,
    IntArray,
    find_run_starts,
    take_ranges,
)


class Segment(NamedTuple):
    sources: IntArray
    counts: IntArray  # source by metric
    starts: IntArray  # of each source's readings
    lengths: IntArray
    readings: FloatArray  # reading by column; those of a source are consecutive and ordered by metric

    def take_readings(self, rows: IntArray) -> FloatArray:
        return take_ranges(self.readings, self.starts[rows], self.lengths[rows])


def build_segment(runs: Runs, metric_count: int) -> Segment:
    """`runs` has at most one run for each source and metric, and those of a source are adjacent."""
    run_starts = runs.lengths.cumsum() - runs.lengths
    if metric_count == 1:
        return Segment(runs.sources, runs.lengths[:, None], run_starts, runs.lengths, runs.readings)
    firsts = find_run_starts(runs.sources)
    counts = np.zeros((len(firsts), metric_count), dtype=np.int64)
    counts[np.arange(len(firsts)).repeat(np.diff(firsts, append=len(runs.sources))), runs.metrics] = runs.lengths
    return Segment(runs.sources[firsts], counts, run_starts[firsts], counts.sum(axis=1), runs.readings)


class Prefix:
    def __init__(self, window: int, segment: Segment) -> None:
        self.window = window
        self.segment = segment
        self.identifier = secrets.randbits(63)  # redundant producers split the same source-window at different readings
        self.is_unsealed = np.ones(len(segment.sources), dtype=np.bool_)
        self.unsealed_reading_count = len(segment.readings)

    def remove_sources(self, is_selected: BoolArray) -> tuple[IntArray, IntArray]:
        """Mark the selected sources as sealed. Return the rows and reading counts of those that were not yet."""
        rows = (self.is_unsealed & is_selected[self.segment.sources]).nonzero()[0]
        lengths = self.segment.lengths[rows]
        self.is_unsealed[rows] = False
        self.unsealed_reading_count -= int(lengths.sum())
        return rows, lengths


class SealedWindow(NamedTuple):
    window: int
    counts: IntArray  # source by metric, of both segments
    suffix: Segment  # has a row for every source
    prefix: Prefix | None = None
    prefix_rows: IntArray = NO_INDICES  # of each source, or -1

    @property
    def sources(self) -> IntArray:
        return self.suffix.sources

    def take_readings(self, rows: IntArray) -> FloatArray:
        """Return the readings of both segments, ordered by `rows`, then metric, then arrival."""
        suffix_readings = self.suffix.take_readings(rows)
        if self.prefix is None:
            return suffix_readings
        prefix_rows = self.prefix_rows[rows]
        prefix_readings = self.prefix.segment.take_readings(prefix_rows[prefix_rows >= 0])
        lengths = self.suffix.counts.take(rows, axis=0).ravel()
        starts = self.counts.take(rows, axis=0).cumsum() - lengths
        return interleave_readings(prefix_readings, suffix_readings, starts, lengths)


def join_segments(prefix: Prefix, prefix_rows: IntArray, suffix: Segment, source_count: int) -> SealedWindow:
    """Return the sources in `prefix_rows`, followed by those that only `suffix` has."""
    sources = prefix.segment.sources[prefix_rows]
    rows_by_source = np.empty(source_count, dtype=np.int64)
    rows_by_source[suffix.sources], rows_by_source[sources] = -1, np.arange(len(sources))
    rows = rows_by_source[suffix.sources]
    added = (rows < 0).nonzero()[0]
    rows[added] = len(sources) + np.arange(len(added))
    sources = np.concatenate([sources, suffix.sources[added]])

    def scatter_column(column: IntArray) -> IntArray:
        scattered = np.zeros((len(sources), *column.shape[1:]), dtype=np.int64)
        scattered[rows] = column
        return scattered

    counts, starts, lengths = map(scatter_column, (suffix.counts, suffix.starts, suffix.lengths))
    suffix = Segment(sources, counts.copy(), starts, lengths, suffix.readings)
    counts[: len(prefix_rows)] += prefix.segment.counts.take(prefix_rows, axis=0)
    return SealedWindow(prefix.window, counts, suffix, prefix, np.concatenate([prefix_rows, np.full(len(added), -1)]))
