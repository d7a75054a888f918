"""The statistics of each source's readings. They belong to no epoch, so raw readings are reduced only once."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IndexArray, IntArray, compute_offsets, take_ranges

COUNT, SUM, SQUARES, MINIMUM, MAXIMUM = range(5)  # `SQUARES` sums the squared deviations from the mean
_NO_READINGS = np.array([0, 0, 0, np.inf, -np.inf])


class SourceWindows(NamedTuple):
    """The raw readings of several sources for one window."""

    sources: IndexArray
    counts: IndexArray  # source by metric; a row of zeros marks an incomplete source
    below_rate: BoolArray
    readings: FloatArray  # reading by column, ordered by source, then metric

    def take_sources(self, rows: IntArray) -> "SourceWindows":
        lengths = self.counts.sum(axis=1)
        readings = take_ranges(self.readings, compute_offsets(lengths)[rows], lengths[rows])
        return SourceWindows(self.sources[rows], self.counts[rows], self.below_rate[rows], readings)


class SourceMoments(NamedTuple):
    sources: IndexArray
    below_rate: BoolArray
    table: FloatArray  # statistic by source by metric

    def take_sources(self, rows: IntArray) -> "SourceMoments":
        return SourceMoments(self.sources[rows], self.below_rate[rows], self.table.take(rows, axis=1))


@np.errstate(over="ignore", invalid="ignore")
def reduce_sources(windows: SourceWindows) -> SourceMoments:
    values, all_counts = windows.readings[:, 0], windows.counts.ravel().astype(np.int64)
    counts = all_counts if all_counts.all() else all_counts[all_counts > 0]
    starts = counts.cumsum() - counts
    table = np.empty((len(_NO_READINGS), len(counts)))
    table[COUNT] = counts
    np.minimum.reduceat(values, starts, out=table[MINIMUM])
    np.maximum.reduceat(values, starts, out=table[MAXIMUM])
    # A second pass over the deviations: the sum of squares would cancel for a metric such as 50.000 +/- 0.001 Hz.
    deviations = (np.add.reduceat(values, starts, out=table[SUM]) / table[COUNT]).repeat(counts)
    deviations -= values
    deviations *= deviations
    np.add.reduceat(deviations, starts, out=table[SQUARES])
    if len(counts) < len(all_counts):
        table, nonempty = _NO_READINGS[:, None].repeat(len(all_counts), axis=1), table
        table[:, all_counts > 0] = nonempty
    return SourceMoments(windows.sources, windows.below_rate, table.reshape(len(table), *windows.counts.shape))


@np.errstate(over="ignore", invalid="ignore")
def add_moments(table: FloatArray, other: FloatArray) -> None:
    """Add to `table` the readings that `other` summarizes, which are of the same sources."""
    difference = table[SUM] / np.maximum(table[COUNT], 1) - other[SUM] / np.maximum(other[COUNT], 1)
    count_product = table[COUNT] * other[COUNT]
    table[:MINIMUM] += other[:MINIMUM]
    table[SQUARES] += count_product / np.maximum(table[COUNT], 1) * difference * difference
    np.minimum(table[MINIMUM], other[MINIMUM], out=table[MINIMUM])
    np.maximum(table[MAXIMUM], other[MAXIMUM], out=table[MAXIMUM])


def concatenate_moments(parts: Sequence[SourceMoments]) -> SourceMoments:
    if len(parts) == 1:
        return parts[0]
    sources, below_rate, tables = zip(*parts, strict=True)
    return SourceMoments(np.concatenate(sources), np.concatenate(below_rate), np.concatenate(tables, axis=1))
