"""The `aggregate` kind: the summaries of leaves, and their merge over disjoint inputs."""

from collections.abc import Sequence
from itertools import pairwise

import numpy as np
from pyroaring import BitMap

from ridethrough.model.arrays import (
    BoolArray,
    FloatArray,
    IndexArray,
    IntArray,
    find_run_starts,
)
from ridethrough.model.layout import Layout
from ridethrough.model.result import convert_sources
from ridethrough.model.summary import Annotation, Moments, Summary
from ridethrough.operators.moments import COUNT, MAXIMUM, MINIMUM, SUM, SourceMoments

EMPTY_BITMAP = BitMap()  # shared; the bitmaps of a summary are never modified


def summarize_leaves(
    moments: SourceMoments, layout: Layout, leaves: IndexArray | None = None
) -> list[tuple[int, Summary]]:
    """Return a summary for each run of sources that feed the same leaf, and another for its incomplete sources.

    `leaves` is the leaf under which each source is summarized; by default the one that it feeds.
    """
    leaves = layout.find_leaves(moments.sources) if leaves is None else leaves
    summaries = []
    if not moments.table[COUNT].all():
        is_complete = moments.table[COUNT].all(axis=1)
        starts = find_run_starts(leaves)
        incomplete = _annotate_runs(moments.sources, ~is_complete, starts, Annotation.INCOMPLETE * layout.source_count)
        runs = zip(leaves[starts].tolist(), incomplete, strict=True)
        summaries = [(leaf, Summary(EMPTY_BITMAP, entries)) for leaf, entries in runs if entries]
        moments, leaves = moments.take_sources(is_complete.nonzero()[0]), leaves[is_complete]
    sources, below_rate, table = moments
    if not len(sources):
        return summaries

    leaf_starts = find_run_starts(leaves)
    bounds = [*leaf_starts.tolist(), len(sources)]
    source_means = table[SUM] / table[COUNT]
    leaf_moments = _merge_runs(table, source_means, np.array(bounds))
    source_array = convert_sources(sources)
    mean_rows = np.empty((len(sources), 1 + source_means.shape[1]))
    mean_rows[:, 0], mean_rows[:, 1:] = sources, source_means
    run_leaves = leaves[leaf_starts]
    annotations = _annotate_runs(sources, below_rate, leaf_starts, Annotation.BELOW_RATE * layout.source_count)
    columns = (run_leaves.tolist(), layout.needs_source_means[run_leaves].tolist(), bounds, bounds[1:])
    for leaf, needs_means, start, stop, entries, rows in zip(*columns, annotations, leaf_moments, strict=False):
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


@np.errstate(over="ignore", invalid="ignore")
def _merge_runs(table: FloatArray, source_means: FloatArray, bounds: IntArray) -> list[tuple[Moments, ...]]:
    """Return the moments of each run of sources between two consecutive `bounds`."""
    starts = bounds[:-1]
    counts, sums, squares = np.add.reduceat(table[:MINIMUM], starts, axis=1)
    deviations = (sums / counts).repeat(bounds[1:] - starts, axis=0) - source_means
    columns = (
        counts.astype(np.int64),
        sums,
        np.minimum.reduceat(table[MINIMUM], starts),
        np.maximum.reduceat(table[MAXIMUM], starts),
        squares + np.add.reduceat(table[COUNT] * deviations * deviations, starts),
        np.add.reduceat(source_means, starts),
    )
    by_metric = zip(*[column.T.tolist() for column in columns], strict=True)
    return list(zip(*[zip(*statistics, strict=True) for statistics in by_metric], strict=True))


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
