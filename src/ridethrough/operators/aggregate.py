"""The `aggregate` kind: the summaries of leaves, and their merge over disjoint inputs."""

from collections.abc import Sequence
from itertools import pairwise

import numpy as np
from pyroaring import BitMap

from ridethrough.model.arrays import (
    FloatArray,
    IndexArray,
    IntArray,
    find_run_starts,
)
from ridethrough.model.compiled_graph import CompiledGraph
from ridethrough.model.data.result import convert_sources
from ridethrough.model.data.summary import Annotation, Moments, Summary, merge_provenances
from ridethrough.operators import moments
from ridethrough.operators.moments import SQUARES, SUM, X_SUM, Y_SUM, SourceRows, merge_runs

EMPTY_BITMAP = BitMap()  # shared; the bitmaps of a summary are never modified


def summarize_leaves(
    rows: SourceRows, graph: CompiledGraph, leaves: IndexArray | None = None
) -> list[tuple[int, Summary]]:
    """Return a summary for each run of sources that feed the same leaf. Every row must be complete.

    `leaves` is the leaf under which each row is summarized; by default each leaf that its source feeds.
    """
    if leaves is None:
        indices, leaves = graph.find_edges(rows["source"])
        rows = rows.take(indices)
    summaries: list[tuple[int, Summary]] = []
    if not len(rows):
        return summaries

    leaf_starts = find_run_starts(leaves)
    bounds = [*leaf_starts.tolist(), len(rows)]
    source_means, leaf_moments = _merge_rows(rows, leaf_starts, graph)
    source_array = convert_sources(rows["source"])
    mean_rows = np.empty((len(rows), 1 + source_means.shape[1]))
    mean_rows[:, 0], mean_rows[:, 1:] = rows["source"], source_means
    run_leaves = leaves[leaf_starts]
    annotations = _annotate_runs(rows, leaf_starts, graph)
    columns = (run_leaves.tolist(), graph.needs_source_means[run_leaves].tolist(), bounds, bounds[1:])
    for leaf, needs_means, start, stop, entries, merged in zip(*columns, annotations, leaf_moments, strict=False):
        means = mean_rows[start:stop].tobytes() if needs_means else b""
        summaries.append((leaf, Summary(BitMap(source_array[start:stop]), entries, merged, means)))
    return summaries


def _annotate_runs(rows: SourceRows, run_starts: IntArray, graph: CompiledGraph) -> list[BitMap]:
    """Return the annotations of each run's sources that are below their rate."""
    if not len(indices := (rows["flags"] & moments.BELOW_RATE).nonzero()[0]):
        return [EMPTY_BITMAP] * len(run_starts)
    entries = convert_sources(rows["source"][indices] + Annotation.BELOW_RATE * graph.source_count)
    bounds = [*indices.searchsorted(run_starts).tolist(), len(indices)]
    return [BitMap(entries[start:stop]) for start, stop in pairwise(bounds)]


@np.errstate(invalid="ignore")
def _merge_rows(
    rows: SourceRows, starts: IntArray, graph: CompiledGraph
) -> tuple[FloatArray, list[tuple[Moments, ...]]]:
    """Return each source's means, with NaN for a metric without readings, and each run's moments."""
    counts, table = rows["counts"].astype(np.int64), rows["moments"].transpose(2, 0, 1).copy()
    means = summands = table[SUM] / counts
    if graph.angle_metrics:
        np.arctan2(table[Y_SUM], table[X_SUM], out=means, where=graph.is_angle)
    if not counts.all():
        np.copyto(means, np.nan, where=counts == 0)
        np.copyto(table[SQUARES:], 0, where=counts == 0)
        summands = np.where(np.isnan(means), 0, means)
    totals, merged = merge_runs(counts, table, starts, graph.is_angle)
    columns = np.concatenate([totals[None], merged[:X_SUM], np.add.reduceat(summands, starts)[None], merged[X_SUM:]])
    runs = columns.transpose(1, 2, 0).tolist()
    if graph.angle_metrics:  # only an angle keeps its Y_SUM
        ends = [None if is_angle else -1 for is_angle in graph.is_angle.tolist()]
        runs = [[entry[:end] for entry, end in zip(run, ends, strict=True)] for run in runs]
    return means, [tuple(map(tuple, run)) for run in runs]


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
        means = only.source_means if keep_source_means else b""
        return Summary(only.covered, only.annotations, only.moments, means, provenance=only.provenance)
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
        provenance=merge_provenances([summary.provenance for summary in summaries]),
    )


def _merge_moments(parts: Sequence[Moments]) -> Moments:
    counts, sums, minimums, maximums, squares, totals, x_sums, *y_sums = zip(*parts, strict=True)
    count, minimum, square_sum = sum(counts), min(minimums), sum(squares)
    if not y_sums:  # not an angle, so each part's points are relative to its own minimum
        columns = zip(counts, minimums, x_sums, strict=True)
        x_sums = tuple([x_sum + size * (origin - minimum) if size else 0.0 for size, origin, x_sum in columns])
    axis_totals = []
    for axis_sums in (x_sums, *y_sums):
        axis_totals.append(sum(axis_sums))
        center = axis_totals[-1] / (count or 1)
        for size, axis_sum in zip(counts, axis_sums, strict=True):
            if size:
                deviation = axis_sum / size - center
                square_sum += size * deviation * deviation
    return count, sum(sums), minimum, max(maximums), square_sum, sum(totals), *axis_totals
