"""The source-windows that a producer has sealed, from the reducer to the router."""

from collections.abc import Iterator, Sequence
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray, compute_offsets, expand_ranges, find_run_starts
from ridethrough.model.compiled_graph import Catalog
from ridethrough.operators import table_format as wire

# The row has too few readings for its pipeline version, so it is sent as an INCOMPLETE entry. No frame has this flag.
ROW_INSUFFICIENT = 1 << wire.KIND_SHIFT - 1
# A replica may have a reading that this row lacks, so it waits until the report time. No frame has this flag.
ROW_DEFERRED = ROW_INSUFFICIENT >> 1
NO_RAW = np.zeros((0, 2))


def mark_expected_metrics(catalog: Catalog, sources: IntArray, metric_count: int) -> BoolArray:
    """Return a row for each of `sources`, which are indices into `catalog`, or -1."""
    is_expected = (sources >= 0)[:, None].repeat(metric_count, axis=1)
    if catalog.has_metrics is not None:
        is_expected &= catalog.has_metrics.reshape(-1, metric_count)[sources]
    return is_expected


class SealedRows(NamedTuple):
    """Some source-windows of one window, with the producer's own source indices."""

    window: int
    metric_count: int
    rows: IntArray  # in the format of `table_format`
    reports: IntArray  # like entries, but without a length
    raw: FloatArray  # as in `RowFrame`

    @property
    def is_empty(self) -> bool:
        return not (len(self.rows) or len(self.reports))

    @property
    def row_sources(self) -> IntArray:
        return self.rows[:, 0] & wire.INDEX_MASK

    def list_sources(self) -> IntArray:
        return np.append(self.rows[:, 0], self.reports) & wire.INDEX_MASK

    def view_moment(self, moment: int) -> FloatArray:
        """Return one of the ROW_ moments as a writable array, by row and metric."""
        return self.rows[:, 1 + moment :: (self.rows.shape[1] - 1) // self.metric_count].view(np.float64)

    def list_counts(self) -> IntArray:
        """Return the number of readings by row and metric."""
        return self.view_moment(wire.ROW_COUNT).astype(np.int64)

    def list_raw_counts(self) -> IntArray:
        raw_counts: IntArray = self.list_counts() * (self.rows[:, :1] & wire.ROW_HAS_RAW != 0)
        return raw_counts

    def take_rows(self, order: IntArray) -> "SealedRows":
        """Return the rows at the positions in `order`, with their raw readings and all reports."""
        if not len(self.raw):
            return self._replace(rows=self.rows.take(order, axis=0))
        lengths = self.list_raw_counts().sum(axis=1)
        raw = self.raw.take(expand_ranges(compute_offsets(lengths)[order], lengths[order]), axis=0)
        return self._replace(rows=self.rows.take(order, axis=0), raw=raw)

    def select_sources(self, is_selected: BoolArray) -> "SealedRows":
        """`is_selected` has an element for each of the producer's sources."""
        selected = self.take_rows(is_selected[self.row_sources].nonzero()[0])
        return selected._replace(reports=self.reports[is_selected[self.reports & wire.INDEX_MASK]])

    def invalidate_sources(self, is_invalid: BoolArray) -> "SealedRows":
        """Replace the rows of those sources with INCOMPLETE reports."""
        sources = self.row_sources
        reports = np.append(self.reports, sources[is_invalid[sources]] | wire.INCOMPLETE << wire.KIND_SHIFT)
        return self.take_rows((~is_invalid[sources]).nonzero()[0])._replace(reports=reports)

    def reorder_metrics(self, order: IntArray) -> "SealedRows":
        """`order` has the previous index of each metric."""
        rows, raw_counts = self.rows.copy(), self.list_raw_counts()
        width = (rows.shape[1] - 1) // self.metric_count
        rows[:, 1:] = self.rows[:, 1 + (order[:, None] * width + np.arange(width)).ravel()]
        starts = compute_offsets(raw_counts.ravel())[:-1].reshape(raw_counts.shape)
        return self._replace(
            rows=rows, raw=self.raw[expand_ranges(starts[:, order].ravel(), raw_counts[:, order].ravel())]
        )

    def update_flags(self, catalog: Catalog, pipeline_indices: IntArray) -> "SealedRows":
        """Judge the rows' completeness by a pipeline version with the same metrics. A held one has no rate."""
        sources, counts, rows = pipeline_indices[self.row_sources], self.list_counts(), self.rows.copy()
        is_expected = mark_expected_metrics(catalog, sources, self.metric_count) | (counts > 0)
        is_expected &= (rows[:, :1] & wire.ROW_HELD == 0) | (counts > 0) | np.isnan(self.view_moment(wire.ROW_SUM))
        rows[:, 0] &= ~(ROW_INSUFFICIENT | wire.ROW_BELOW_RATE)
        for flag, limits in zip(
            (ROW_INSUFFICIENT, wire.ROW_BELOW_RATE), catalog.get_rate_counts(sources).T, strict=True
        ):
            rows[:, 0] |= flag * ((counts < limits[:, None]) & is_expected).any(axis=1)
        return self._replace(rows=rows)

    def split_rows(self, byte_count: int) -> Iterator["SealedRows"]:
        """Yield parts of about `byte_count`. The reports stay together, since one frame holds any number of them."""
        if self.rows.nbytes + self.raw.nbytes <= byte_count:
            yield self
            return
        raw_offsets = compute_offsets(self.list_raw_counts().sum(axis=1))
        byte_offsets = raw_offsets[:-1] * 2 * wire.WORD_BYTES + np.arange(len(self.rows)) * self.rows.strides[0]
        for start, stop in pairwise([*find_run_starts(byte_offsets // byte_count).tolist(), len(self.rows)]):
            raw = self.raw[raw_offsets[start] : raw_offsets[stop]]
            yield self._replace(rows=self.rows[start:stop], reports=self.reports[:0], raw=raw)
        if len(self.reports):
            yield self._replace(rows=self.rows[:0], raw=NO_RAW)


def concatenate_rows(parts: Sequence[SealedRows]) -> SealedRows:
    """`parts` are of one window, and no source is in two of them."""
    if len(parts) == 1:
        return parts[0]
    rows, reports, raw = map(np.concatenate, zip(*(part[2:] for part in parts), strict=True))
    return parts[0]._replace(rows=rows, reports=reports, raw=raw)
