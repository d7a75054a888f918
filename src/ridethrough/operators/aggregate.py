"""The `aggregate` kind: statistics of raw readings, and their merge over disjoint inputs."""

import array
from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from pyroaring import BitMap

from ridethrough.model.arrays import (
    BoolArray,
    FloatArray,
    IndexArray,
    IntArray,
    compute_offsets,
    find_run_starts,
    take_ranges,
)
from ridethrough.model.layout import Layout
from ridethrough.model.summary import Annotation, Moments, Summary

EMPTY_BITMAP = BitMap()  # shared; the bitmaps of a summary are never modified


class SourceWindows(NamedTuple):
    """The raw readings of several sources for one window."""

    sources: IndexArray
    counts: IndexArray  # source by metric; a row of zeros marks an incomplete source
    below_rate: BoolArray
    readings: FloatArray  # reading by column, ordered by source, then metric

    def select_sources(self, mask: BoolArray) -> "SourceWindows":
        lengths = self.counts.sum(axis=1)
        readings = take_ranges(self.readings, compute_offsets(lengths)[:-1][mask], lengths[mask])
        return SourceWindows(self.sources[mask], self.counts[mask], self.below_rate[mask], readings)


def convert_sources(sources: IndexArray) -> "array.array[int]":
    """Return `sources` as the one type from which a `BitMap` is built without iterating."""
    return array.array("I", sources.astype(np.uint32).tobytes())


def summarize_leaves(
    windows: SourceWindows, layout: Layout, leaves: IndexArray | None = None
) -> list[tuple[int, Summary]]:
    """Reduce the readings of all leaves in one vectorized pass. A leaf may appear several times in the output.

    `leaves` is the leaf under which each source is summarized; by default the one that it feeds.
    """
    sources, counts, below_rate, readings = windows
    leaves = layout.find_leaves(sources) if leaves is None else leaves
    summaries = []
    if not counts.all():
        is_complete = counts[:, 0] > 0
        starts = find_run_starts(leaves)
        incomplete = _annotate_runs(sources, ~is_complete, starts, Annotation.INCOMPLETE * layout.source_count)
        runs = zip(leaves[starts].tolist(), incomplete, strict=True)
        summaries = [(leaf, Summary(EMPTY_BITMAP, entries)) for leaf, entries in runs if entries]
        sources, counts, below_rate = sources[is_complete], counts[is_complete], below_rate[is_complete]
        leaves = leaves[is_complete]
    if not len(sources):
        return summaries

    leaf_starts = find_run_starts(leaves)
    with np.errstate(over="ignore", invalid="ignore"):
        moments, source_means = _reduce_readings(readings[:, 0], counts, leaf_starts)
    source_array = convert_sources(sources)
    bounds = [*leaf_starts.tolist(), len(sources)]
    mean_rows = np.empty((len(sources), 1 + counts.shape[1]))
    mean_rows[:, 0], mean_rows[:, 1:] = sources, source_means
    run_leaves = leaves[leaf_starts]
    annotations = _annotate_runs(sources, below_rate, leaf_starts, Annotation.BELOW_RATE * layout.source_count)
    columns = (run_leaves.tolist(), layout.needs_source_means[run_leaves].tolist(), bounds, bounds[1:])
    for leaf, needs_means, start, stop, entries, rows in zip(*columns, annotations, moments, strict=False):
        means = mean_rows[start:stop].tobytes() if needs_means else b""
        summaries.append((leaf, Summary(BitMap(source_array[start:stop]), entries, rows, means)))
    return summaries


def _annotate_runs(sources: IndexArray, is_marked: BoolArray, run_starts: IntArray, offset: int) -> list[BitMap]:
    """Return the marked sources of each run, each plus `offset`."""
    rows = is_marked.nonzero()[0]
    if not len(rows):
        return [EMPTY_BITMAP] * len(run_starts)
    entries, bounds = convert_sources(sources[rows] + offset), [*rows.searchsorted(run_starts).tolist(), len(rows)]
    return [BitMap(entries[start:stop]) if start < stop else EMPTY_BITMAP for start, stop in pairwise(bounds)]


def _reduce_readings(
    values: FloatArray, counts: IndexArray, leaf_starts: IndexArray
) -> tuple[list[tuple[Moments, ...]], FloatArray]:
    """Return the moments of each leaf and the means of each source."""
    segment_counts = counts.ravel()
    segment_starts = segment_counts.cumsum() - segment_counts

    def reduce_by_source(function: np.ufunc, column: FloatArray) -> FloatArray:
        return function.reduceat(column, segment_starts).reshape(counts.shape)

    def reduce_by_leaf(function: np.ufunc, column: FloatArray) -> FloatArray:
        if counts.shape[1] == 1:  # a leaf's readings are then contiguous, and long segments reduce faster
            return function.reduceat(column, segment_starts[leaf_starts])[:, None]
        return function.reduceat(reduce_by_source(function, column), leaf_starts)

    source_sums = reduce_by_source(np.add, values)
    source_means = source_sums / counts
    leaf_counts = np.add.reduceat(counts, leaf_starts)
    leaf_sums = np.add.reduceat(source_sums, leaf_starts)
    # A second pass over the deviations: the sum of squares would cancel for a metric such as 50.000 +/- 0.001 Hz.
    leaf_means = leaf_sums / leaf_counts
    if counts.shape[1] == 1:
        deviations = leaf_means.repeat(leaf_counts.ravel())
    else:
        deviations = leaf_means.repeat(np.diff(leaf_starts, append=len(counts)), axis=0).repeat(segment_counts)
    deviations -= values
    deviations *= deviations
    columns = (
        leaf_counts,
        leaf_sums,
        reduce_by_leaf(np.minimum, values),
        reduce_by_leaf(np.maximum, values),
        reduce_by_leaf(np.add, deviations),
        np.add.reduceat(source_means, leaf_starts),
    )
    by_metric = [
        zip(*(column[:, metric].tolist() for column in columns), strict=True) for metric in range(counts.shape[1])
    ]
    return list(zip(*by_metric, strict=True)), source_means


def select_disjoint(summaries: Sequence[Summary]) -> list[Summary]:
    """Return a subset with disjoint coverage, preferring the summaries that cover the most sources."""
    selected, covered = [], BitMap()
    for summary in sorted(summaries, key=lambda summary: -len(summary.covered)):
        if not covered.intersect(summary.covered):
            selected.append(summary)
            covered |= summary.covered
    return selected


def merge_summaries(summaries: Sequence[Summary], keep_source_means: bool) -> Summary:
    """Merge summaries. One that overlaps another is left out whole, so that no reading is counted twice."""
    if len(summaries) == 1:
        (only,) = summaries
        return Summary(only.covered, only.annotations, only.moments, only.source_means if keep_source_means else b"")
    bitmaps = [summary.covered for summary in summaries]
    covered = BitMap.union(*bitmaps)
    if len(covered) != sum(map(len, bitmaps)):
        summaries = select_disjoint(summaries)
        covered = BitMap.union(*[summary.covered for summary in summaries])
    covered.run_optimize()  # consecutive sources then take 4 bytes in all, instead of 2 each
    annotations = [summary.annotations for summary in summaries if summary.annotations]
    by_metric = zip(*[summary.moments for summary in summaries if summary.moments], strict=True)
    return Summary(
        covered,
        BitMap.union(*annotations) if annotations else EMPTY_BITMAP,
        tuple(map(_merge_moments, by_metric)),
        b"".join([summary.source_means for summary in summaries]) if keep_source_means else b"",
    )


def _merge_moments(parts: Sequence[Moments]) -> Moments:
    counts, sums, minimums, maximums, squares, totals = zip(*parts, strict=True)
    count, value_sum, square_sum = sum(counts), sum(sums), sum(squares)
    mean = value_sum / count
    for part_count, part_sum in zip(counts, sums, strict=True):
        deviation = part_sum / part_count - mean
        square_sum += part_count * deviation * deviation
    return count, value_sum, min(minimums), max(maximums), square_sum, sum(totals)
