"""The `aggregate` kind downstream of another kind: the merge of summaries over disjoint inputs."""

from collections.abc import Sequence

from pyroaring import BitMap

from ridethrough.model.data.summary import Moments, Summary, merge_provenances

EMPTY_BITMAP = BitMap()  # shared; the bitmaps of a summary are never modified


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
