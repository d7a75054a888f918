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
    compute_offsets,
    find_run_starts,
    take_ranges,
)


class Segment(NamedTuple):
    sources: IntArray
    counts: IntArray  # source by metric
    offsets: IntArray  # of each source's readings
    readings: FloatArray  # reading by column, ordered by source, then metric

    def take_readings(self, rows: IntArray) -> FloatArray:
        starts = self.offsets[rows]
        return take_ranges(self.readings, starts, self.offsets[1:][rows] - starts)


def build_segment(runs: Runs, metric_count: int) -> Segment:
    """`runs` has at most one run for each source and metric, and those of a source are adjacent."""
    if metric_count == 1:
        return Segment(runs.sources, runs.lengths[:, None], compute_offsets(runs.lengths), runs.readings)
    starts = find_run_starts(runs.sources)
    counts = np.zeros((len(starts), metric_count), dtype=np.int64)
    counts[np.arange(len(starts)).repeat(np.diff(starts, append=len(runs.sources))), runs.metrics] = runs.lengths
    return Segment(runs.sources[starts], counts, compute_offsets(counts.sum(axis=1)), runs.readings)


class Prefix:
    def __init__(self, window: int, segment: Segment) -> None:
        self.window = window
        self.segment = segment
        self.identifier = secrets.randbits(63)  # redundant producers split the same source-window at different readings
        self.is_unsealed = np.ones(len(segment.sources), dtype=np.bool_)
        self.unsealed_reading_count = len(segment.readings)
        self.lengths = np.diff(segment.offsets)

    def remove_sources(self, is_selected: BoolArray) -> tuple[IntArray, IntArray]:
        """Mark the selected sources as sealed. Return the rows and reading counts of those that were not yet."""
        rows = (self.is_unsealed & is_selected[self.segment.sources]).nonzero()[0]
        lengths = self.lengths[rows]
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


def join_segments(prefix: Prefix, prefix_rows: IntArray, suffix: Segment, ranks: IntArray) -> SealedWindow:
    """Return the sources in `prefix_rows` and those of `suffix`, which is ordered by `ranks`."""
    prefix_sources, prefix_counts = prefix.segment.sources[prefix_rows], prefix.segment.counts.take(prefix_rows, axis=0)
    if np.array_equal(prefix_sources, suffix.sources):
        return SealedWindow(prefix.window, prefix_counts + suffix.counts, suffix, prefix, prefix_rows)
    all_sources = np.append(prefix_sources, suffix.sources)
    _, firsts, rows = np.unique(ranks[all_sources], return_index=True, return_inverse=True)
    from_prefix, from_suffix = np.split(rows, [len(prefix_rows)])
    counts = np.zeros((len(firsts), prefix_counts.shape[1]), dtype=np.int64)
    counts[from_suffix] = suffix.counts
    suffix = Segment(all_sources[firsts], counts.copy(), compute_offsets(counts.sum(axis=1)), suffix.readings)
    counts[from_prefix] += prefix_counts
    all_prefix_rows = np.full(len(firsts), -1)
    all_prefix_rows[from_prefix] = prefix_rows
    return SealedWindow(prefix.window, counts, suffix, prefix, all_prefix_rows)
